/** Runs against the cluster that the CUTLOG_ variables name; test/clients starts one. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Client, type Content, type Operation } from "../src/index.js";
import { Server } from "../src/server.js";

const client = new Client({ timeoutMs: 120_000 });

function createFile(path: string, content: Content = ""): Operation {
  return { op: "put", path, content, baseVersion: 0 };
}

async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

test("any path and content comes back unchanged", async () => {
  const prefix = randomUUID();
  const contents = new Map<string, Content>([
    [`${prefix}/a b+c%2F?#&.txt`, "\ufeffline\r\n\u{1f4a9}\u2028"],
    [`${prefix}/caf\udce9`, Uint8Array.of(9, 0, 255, 10, 9).subarray(1, 4)],
    [`${prefix}/empty`, ""],
    [`${prefix}/é\u{1f480}/zeros`, "\0".repeat(3 << 20)],
  ]);
  const agent = await client.openAgent(prefix);
  const operations = [...contents].map(([path, content]) => createFile(path, content));
  const { position = 0 } = await agent.save(operations, { message: 'say "é"\n' });
  const entries = await collectItems(client.listFiles({ prefix, at: position }));
  assert.deepEqual(
    entries.map((entry) => entry.path),
    [...contents.keys()],
  );
  for (const [path, content] of contents) {
    const file = await client.readFile(path, { at: position });
    assert.deepEqual(typeof content === "string" ? file.getText() : Uint8Array.from(file.content), content);
    assert.equal((await client.readChangeFile(position, path)).sha256, file.sha256);
  }
  assert.equal((await client.getChange(position)).message, 'say "é"\n');
  assert.equal((await collectItems(client.listDirectory({ prefix }))).at(-1)?.mode, "directory");
  assert.equal((await collectItems(client.listDifferences({ from: 0, prefix }))).length, contents.size);
  await assert.rejects(agent.save([createFile(prefix, "\ud83d")]), /half of a surrogate pair/);
  await assert.rejects(client.readFile(`${prefix}/../${prefix}/empty`), { code: "invalid_argument" });
  await assert.rejects(client.readFile(`${prefix}/absent`), { code: "not_found" });
});

test("concurrent saves keep the order of their calls, and a refused one uses no sequence", async () => {
  const name = randomUUID();
  const agent = await client.openAgent(name);
  const paths = [`${name}/1`, "../refused", `${name}/1`, `${name}/2`];
  const results = await Promise.allSettled(paths.map((path) => agent.save([createFile(path)])));
  assert.deepEqual(
    results.map((result) => ("value" in result ? [result.value.sequence, result.value.status] : result.reason.code)),
    [[1, "applied"], "invalid_argument", [2, "conflict"], [3, "applied"]],
  );
  assert.equal((await client.listAgents(name))[0]?.conflicts, 1);
});

test("updateFiles moves a value atomically between contended files", async () => {
  const [from, to] = [randomUUID(), randomUUID()];
  const moveUnit = async () => {
    const agent = await client.openAgent(randomUUID());
    const receipt = await agent.updateFiles([from, to], (files) => {
      const [remaining, moved] = [Number(files.get(from)?.getText() ?? 5) - 1, Number(files.get(to)?.getText() ?? 0)];
      return new Map([
        [from, remaining ? String(remaining) : null],
        [to, String(moved + 1)],
      ]);
    });
    assert.equal(receipt.status, "applied");
  };
  await Promise.all(Array.from({ length: 5 }, moveUnit));
  assert.equal((await client.readFile(to)).getText(), "5");
  await assert.rejects(client.readFile(from), { code: "not_found" });
});

test("a signal ends an idle follow", async () => {
  const follow = client.listHistory({ agent: randomUUID(), follow: true, signal: AbortSignal.timeout(100) });
  await assert.rejects(collectItems(follow), { name: "TimeoutError" });
});

test("tags are set and deleted", async () => {
  const name = `night/${randomUUID()}`;
  await client.setTag(name, 0);
  assert.equal((await client.listTags()).get(name), 0);
  await client.deleteTag(name);
  await assert.rejects(client.deleteTag(name), { code: "not_found" });
});

test("bad options and credentials name their cause", async () => {
  for (const options of [{ token: " " }, { servers: [] }, { servers: "localhost:7420" }, { timeoutMs: 0 }]) {
    assert.throws(() => new Client(options), new RegExp(`TypeError: ${Object.keys(options)[0]}`));
  }
  await assert.rejects(new Client({ token: "wrong" }).getHead(), { code: "unauthenticated" });
  const caFile = process.env.CUTLOG_CA_FILE;
  delete process.env.CUTLOG_CA_FILE;
  const distrustfulClient = new Client();
  process.env.CUTLOG_CA_FILE = caFile;
  await assert.rejects(distrustfulClient.getHead(), /check caFile/);
});

test("a queued save that requires a refused one is refused", async () => {
  const name = randomUUID();
  const agent = await client.openAgent(name);
  const paths = [`${name}/1`, "../refused", `${name}/3`, `${name}/4`];
  const results = await Promise.allSettled(
    paths.map((path) => agent.save([createFile(path)], { requiresPrevious: true })),
  );
  assert.deepEqual(
    results.map((result) => ("value" in result ? result.value.status : result.reason.code)),
    ["applied", "invalid_argument", "invalid_argument", "invalid_argument"],
  );
  const later = await agent.save([createFile(`${name}/2`)], { requiresPrevious: true });
  assert.deepEqual([later.sequence, later.status], [2, "applied"]);
});

test("a value of the wrong type is refused, and null is an absent filter", async () => {
  const name = randomUUID();
  const agent = await client.openAgent(name);
  await assert.rejects(agent.save([createFile(name, "\u{1f4a9}".slice(1))]), /half of a surrogate pair/);
  await assert.rejects(
    agent.update(name, () => undefined as never),
    TypeError,
  );
  await agent.save([createFile(name)]);
  const changes = await collectItems(client.listHistory({ agent: name, path: null as never }));
  assert.equal(changes.length, 1);
  await assert.rejects(collectItems(client.listFiles({ prefix: [name, name] as never })), TypeError);
});

test("a late attempt of a resumption does not lift a later suspension", async (context) => {
  const name = randomUUID();
  const startRequest = context.mock.method(Server.prototype, "startRequest");
  await client.resumeAgents(name);
  const lastAttempt = startRequest.mock.calls.at(-1);
  assert.ok(lastAttempt);
  await client.suspendAgents(name);
  const { response } = (lastAttempt.this as Server).startRequest(...lastAttempt.arguments);
  assert.equal((await response).resume().statusCode, 200);
  await assert.rejects(client.openAgent(name), { code: "agent_suspended" });
});

test("a refusal of the token is final only without a reverse proxy", async (context) => {
  let isRelayed = false;
  const gateway = createServer((request, response) => {
    const { remoteAddress, remotePort } = request.socket;
    const isSave = request.method === "PUT";
    response.writeHead(isSave ? 401 : 200, {
      "cutlog-history": "h",
      "cutlog-peer": `${remoteAddress}:${isRelayed ? 1 : remotePort}`,
    });
    response.end(isSave ? '{"error":{"code":"unauthenticated","message":""}}' : '{"epoch":1,"next_sequence":1}');
  });
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  context.after(() => gateway.close().closeAllConnections());
  const servers = `http://127.0.0.1:${(gateway.address() as AddressInfo).port}`;
  const agent = await new Client({ servers, timeoutMs: 120_000 }).openAgent("a");
  await assert.rejects(agent.save([createFile("a")]), { code: "unauthenticated" });
  isRelayed = true;
  await assert.rejects(agent.save([createFile("a")]), { name: "UnknownOutcomeError" });
});
