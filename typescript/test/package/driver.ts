/** Runs the calls of python/tests/client_drivers.py, concurrently, with the installed package. */

import dns from "node:dns/promises";
import { readdirSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, Client } from "bursa";
import { parse, stringify } from "lossless-json";

type Methods = Record<string, (...parameters: unknown[]) => object>;

const [configPath = "", timeoutMs] = process.argv.slice(2);
// An invalid configuration is the error of every call.
const openedClient = Client.fromConfig(configPath, { timeoutMs: Number(timeoutMs) });
await openedClient.catch(() => undefined);

function delayLookups(host: string, delayMs: number): void {
  const addresses = [{ address: "127.0.0.1", family: 4 }];
  const lookup = (name: string) => sleep(delayMs, name === host ? addresses : [], { ref: false });
  Object.assign(dns, { lookup });
}

async function readStatementWithin(client: Client, account: number, timeoutMs: number) {
  const signal = AbortSignal.timeout(timeoutMs);
  try {
    return !(await client.followStatement(account, { signal }).next()).done;
  } catch (error) {
    if (error === signal.reason) return false;
    throw error;
  }
}

async function runCall(name: string, parameters: unknown[]): Promise<unknown> {
  const client = await openedClient;
  switch (name) {
    case "countDescriptors":
      return readdirSync("/dev/fd").length;
    case "delayLookups":
      delayLookups(...(parameters as [string, number]));
      return null;
    case "readStatementWithin":
      return readStatementWithin(client, ...(parameters as [number, number]));
  }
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
await openedClient.then(
  (client) => client.close(),
  () => undefined,
);
