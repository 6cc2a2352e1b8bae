/** Runs the calls of python/tests/client_drivers.py, concurrently, with the installed package. */

import { createInterface } from "node:readline";

import { ApiError, Client } from "bursa";
import { parse, stringify } from "lossless-json";

type Methods = Record<string, (...parameters: unknown[]) => object>;

const [configPath = "", timeoutMs] = process.argv.slice(2);
const client = await Client.fromConfig(configPath, { timeoutMs: Number(timeoutMs) });

async function runCall(name: string, parameters: unknown[]): Promise<unknown> {
  const target = name.startsWith("payroll.")
    ? client.selectPayroll(...(parameters.splice(0, 2) as [number, string]))
    : client;
  const result = (target as unknown as Methods)[name.replace("payroll.", "")]?.(...parameters);
  if (result === undefined) throw new TypeError(`there is no method ${name}`);
  if (!(Symbol.asyncIterator in result)) return result;
  const items = [];
  for await (const item of result as AsyncIterable<unknown>) items.push(item);
  return items;
}

function describeError(error: Error) {
  const { status, detail, field } = error instanceof ApiError ? error : ({} as Partial<ApiError>);
  return { name: error.name, message: error.message, status, detail, field };
}

for await (const line of createInterface(process.stdin)) {
  const parseNumber = (text: string) => (text.length < 16 ? Number(text) : BigInt(text));
  const [id, name, parameters] = parse(line, null, parseNumber) as [number, string, unknown[]];
  void runCall(name, parameters)
    .then(
      (result) => ({ id, result }),
      (error: unknown) => ({ id, error: describeError(error as Error) }),
    )
    .then((reply) => {
      console.log(stringify(reply));
    });
}
await client.close();
