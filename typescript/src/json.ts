/** JSON in which amounts and 64-bit integers stay exact. */

import { isInteger, parse, stringify } from "lossless-json";

/** Where a value has bigints: `true` for itself, a schema's name, or its fields. Arrays are implied. */
export type Shape = true | string | { readonly [field: string]: Shape };

/** Integers of fewer digits are exact as doubles. */
const LONG_NUMBER = /\d{16}/;

export function decodeJson(text: string, shape: Shape | undefined, shapes: Record<string, Shape>) {
  const convertValue = (value: unknown, shape: Shape | undefined): unknown => {
    if (value === null || shape === undefined) return value;
    if (typeof shape === "string") return convertValue(value, shapes[shape]);
    if (Array.isArray(value)) return value.map((item) => convertValue(item, shape));
    if (shape === true) return BigInt(value as string | number | bigint);
    const fields = value as Record<string, unknown>;
    for (const name in shape) {
      if (name in fields) fields[name] = convertValue(fields[name], shape[name]);
    }
    return fields;
  };
  return convertValue(
    LONG_NUMBER.test(text) ? parse(text, null, parseNumber) : JSON.parse(text),
    shape,
  );
}

function parseNumber(text: string): number | bigint {
  return isInteger(text) && !Number.isSafeInteger(Number(text)) ? BigInt(text) : Number(text);
}

export function encodeJson(value: unknown): string {
  return stringify(value, checkNumber) ?? "null";
}

/** Every number of a request is an integer, and one above 2^53 has been rounded already. */
export function checkNumber<T>(name: string, value: T): T {
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw new RangeError(`${name} is ${value}, but must be a safe integer or a bigint`);
  }
  return value;
}
