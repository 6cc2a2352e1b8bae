/** The API's types. docs/reference/api.md describes each field. */

import type { components, operations } from "./generated/types.js";

/** Every schema of the API by name. Amounts and 64-bit integers are bigints. */
export type Schemas = components["schemas"];

/** In a request, a safe integer may stand for a bigint. */
export type Input<T> = T extends bigint
  ? bigint | number
  : T extends object
    ? { readonly [Key in keyof T]: Input<T[Key]> }
    : T;

export type AccountId = bigint | number;
/** An id, or the name of a system account, such as "issuer", "fees:3" or "issuer@1". */
export type AccountReference =
  AccountId | `issuer${string}` | `recovery${string}` | `fees:${string}`;

export type Transfer = Input<Schemas["NewPayment"]>;
export type TransferResult = Schemas["TransferResult"] & {
  /** With the reason `refused`: the node's error, if this client has it. */
  detail?: string;
};

export interface WaitOptions {
  /** Defaults to "saved". */
  wait?: Schemas["WaitStage"];
}

export type OperationId = keyof operations;

export type Query<Id extends OperationId> = Input<
  NonNullable<operations[Id]["parameters"]["query"]>
>;

export type Body<Id extends OperationId> = Input<JsonContent<operations[Id]["requestBody"]>>;

export type Output<Id extends OperationId> = JsonContent<
  operations[Id]["responses"][keyof operations[Id]["responses"]]
>;

export interface RequestParts<Id extends OperationId> {
  path?: Input<operations[Id]["parameters"]["path"]>;
  query?: Query<Id>;
  body?: Body<Id>;
  signal?: AbortSignal;
}

type JsonContent<T> = T extends { content: { "application/json": infer Json } } ? Json : never;
