import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { inspect } from "node:util";

import { SHAPES } from "../src/generated/routes.js";
import { Client, createTransferId } from "../src/index.js";
import { decodeJson } from "../src/json.js";

type Handler = (url: URL, body: string) => [status: number, body: unknown] | undefined;

/** A node without a response from `handleRequest` hangs. */
async function connectToMock(context: TestContext, handleRequest: Handler): Promise<Client> {
  const server = createServer((request, response) => {
    void text(request).then((body) => {
      const answer = handleRequest(new URL(request.url ?? "", "http://mock"), body);
      if (answer) response.writeHead(answer[0]).end(JSON.stringify(answer[1]));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const endpoints = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new Client({ endpoints, token: "secret-token" });
  context.after(() => client.close().then(() => server.close()));
  return client;
}

function saveTransfers(body: string): [number, unknown] {
  const { transfers } = JSON.parse(body) as { transfers: { id: string }[] };
  return [200, { results: transfers.map(({ id }) => ({ id, status: "saved" })) }];
}

function createTransfer(amount: number | bigint = 1, reference?: string) {
  return { id: createTransferId(), from: 1, to: 2, amount, reference };
}

await test("amounts and 64-bit integers are decoded exactly, and nothing else changes", () => {
  const event = `{"shard": 1, "from": 18446462598732840961, "to": 2, "amount": "9007199254740993",
    "sequence": null, "reference": "12345678901234567890", "later_field": 1.5}`;
  const expected = { shard: 1, from: 18446462598732840961n, to: 2n, amount: 9007199254740993n };
  assert.deepEqual(decodeJson(`{"events": [${event}]}`, "FeedPage", SHAPES), {
    events: [{ ...expected, sequence: null, reference: "12345678901234567890", later_field: 1.5 }],
  });
});

await test("an inexact number fails its own call, and is never sent", async (context) => {
  const bodies: string[] = [];
  const client = await connectToMock(
    context,
    (_, body) => (bodies.push(body), saveTransfers(body)),
  );
  const exactCall = client.sendTransfer(createTransfer(2n ** 53n + 1n));
  for (const amount of [2 ** 53, 12.5, NaN]) {
    await assert.rejects(client.sendTransfer(createTransfer(amount)), /amount is .* safe integer/);
    await assert.rejects(
      client.sendTransfers([createTransfer(), createTransfer(amount)]),
      RangeError,
    );
    await assert.rejects(client.getAccount(amount), RangeError);
  }
  await assert.rejects(client.getAccount("1" as "issuer"), TypeError);
  assert.equal((await exactCall).status, "saved");
  assert.deepEqual(
    bodies.map((body) => body.match(/"amount":\d+/g)),
    [['"amount":9007199254740993']],
  );
});

await test("a refused batch keeps the results of earlier ones, each within 4 MiB", async (context) => {
  const byteCounts: number[] = [];
  const client = await connectToMock(context, (_, body) =>
    byteCounts.push(body.length) === 1 ? saveTransfers(body) : [401, {}],
  );
  const transfers = Array.from({ length: 16_000 }, () => createTransfer(1, "\u0001".repeat(64)));
  const statuses = (await client.sendTransfers(transfers)).map((result) => result.status);
  assert.deepEqual([statuses.length, statuses[0], statuses.at(-1)], [16_000, "saved", "unknown"]);
  assert.ok(byteCounts.length === 2 && Math.max(...byteCounts) <= 4 * 2 ** 20);
});

await test("a failed long poll from latest skips no event", async (context) => {
  const cursors: unknown[] = [];
  const client = await connectToMock(context, ({ searchParams }) => {
    const index = cursors.push([searchParams.get("cursor"), searchParams.get("wait_ms")]);
    return index === 2
      ? [503, {}]
      : [200, { events: [], next_cursor: "7", unavailable_shards: [] }];
  });
  await client.getFeed({ cursor: "latest", wait_ms: 9 });
  assert.deepEqual(cursors, [
    ["latest", "0"],
    ["7", "9"],
    ["7", "9"],
  ]);
});

await test("a write without an id is not taken for refused once it may have arrived", async (context) => {
  const versions: unknown[] = [];
  const client = await connectToMock(context, ({ pathname, searchParams }) => {
    if (!pathname.endsWith("/freeze")) return [200, { freeze_version: versions.length }];
    const index = versions.push(searchParams.get("freeze_version"));
    return index === 2 ? [503, {}] : [409, { field: "freeze_version" }];
  });
  await assert.rejects(client.freezeAccount(1), { name: "UnavailableError" });
  assert.deepEqual(versions, ["0", "1", "1"]);
});

await test("a payroll's cancel has the revision, and reads it again after a conflict", async (context) => {
  const revisions: unknown[] = [];
  const client = await connectToMock(context, ({ pathname, searchParams }) => {
    if (!pathname.endsWith("/cancel")) return [200, { revision: 7 + revisions.length }];
    const count = revisions.push(searchParams.get("revision"));
    return count === 1 ? [409, { field: "revision" }] : [200, { state: "cancelled" }];
  });
  assert.equal((await client.selectPayroll(1, "jan").cancelUnpaidRows()).state, "cancelled");
  assert.deepEqual(revisions, ["7", "8"]);
});

await test("a signal ends a follower, and closing ends a transfer as unknown", async (context) => {
  const [controller, requests] = [new AbortController(), new EventTarget()];
  const client = await connectToMock(
    context,
    () => void requests.dispatchEvent(new Event("request")),
  );
  const nextPage = client.followStatement(1, { signal: controller.signal }).next();
  await once(requests, "request");
  controller.abort();
  await assert.rejects(nextPage, { name: "AbortError" });

  const result = client.sendTransfer(createTransfer());
  await once(requests, "request");
  await client.close();
  assert.equal((await result).status, "unknown");
  await assert.rejects(client.getAccount(1), /closed/);
  assert.doesNotMatch(inspect(client, { depth: null }), /secret-token/);
});

await test("a null parameter is absent from a query, and refused in a path", async (context) => {
  const searches: string[] = [];
  const client = await connectToMock(context, ({ search }) => {
    searches.push(search);
    return [200, { lines: [] }];
  });
  const absent = null as unknown as string;
  await client.getStatement(1, { cursor: absent, reference: absent, limit: 5 });
  await assert.rejects(client.selectPayroll(1, absent).getStatus(), /batch is null/);
  await assert.rejects(client.findAccount(absent, { group: "ann" }), TypeError);
  assert.deepEqual(searches, ["?limit=5"]);
});
