/** The base class of this package's errors. */
export class BursaError extends Error {
  override name = "BursaError";
}

/** A node refused the request with a 4xx status. The call has changed nothing. */
export class ApiError extends BursaError {
  override name = "ApiError";

  constructor(
    readonly status: number,
    readonly detail: string,
    readonly field?: string,
    /** Why a payroll's commit was refused. */
    readonly problems?: readonly unknown[],
  ) {
    super(`HTTP ${status}: ${detail}`);
  }
}

/** No node gave an answer in time. The request may have taken effect. */
export class UnavailableError extends BursaError {
  override name = "UnavailableError";
}

/** One attempt failed in a way that another node, or a later attempt, may not. */
export class AttemptError extends UnavailableError {
  constructor(
    detail: string,
    readonly wasSent: boolean,
    /** The node keeps the attempt's progress, so another node would start again. */
    readonly isResumable = false,
  ) {
    super(detail);
  }
}

/** A refusal covers only its own request. */
export function createUnknownOutcome(refusal: ApiError): UnavailableError {
  const message = `an earlier request may have taken effect; then ${refusal.message}`;
  return new UnavailableError(message, { cause: refusal });
}
