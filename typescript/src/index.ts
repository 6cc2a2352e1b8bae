/** Typed client for the Bursa payment ledger. Amounts are integers in minor units. */

import { v7 } from "uuid";

export { Client } from "./client.js";
export type { ClientOptions } from "./config.js";
export { ApiError, BursaError, UnavailableError } from "./errors.js";
export type { PayrollBatch } from "./payroll.js";
export type {
  AccountId,
  AccountReference,
  Input,
  Schemas,
  Transfer,
  TransferResult,
  WaitOptions,
} from "./types.js";

/** Returns a new time-ordered id (UUID version 7), the kind that the ledger checks fastest. */
export function createTransferId(): string {
  return v7();
}
