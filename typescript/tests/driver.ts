/** Runs one call for each line of standard input, for test/clients. python/tests/driver.py has the same calls. */

import { createInterface } from "node:readline";
import { type Agent, Client, CutlogError, type Receipt, UnknownOutcomeError } from "../src/index.js";

const client = new Client({ timeoutMs: Number(process.argv[2]) * 1000 });
let agent: Agent;
let unknownOutcome: UnknownOutcomeError;

function describeReceipt({ status, sequence }: Receipt): string {
  return `${status} ${sequence}`;
}

async function joinItems<T>(items: AsyncIterable<T>, describe: (item: T) => unknown): Promise<string> {
  const descriptions = [];
  for await (const item of items) descriptions.push(describe(item));
  return descriptions.join(" ");
}

async function saveFile(path: string, content: string, base: string, rebase: boolean): Promise<string> {
  return describeReceipt(await agent.save([{ op: "put", path, content, baseVersion: Number(base) }], { rebase }));
}

const calls: Record<string, (first: string, second: string, third: string) => Promise<unknown>> = {
  open: async (name) => {
    agent = await client.openAgent(name);
    return agent.nextSequence;
  },
  save: (path, content, base) => saveFile(path, content, base, false),
  rebase: (path, content, base) => saveFile(path, content, base, true),
  retry: async () => describeReceipt(await unknownOutcome.retry()),
  append: async (path, text) => (await agent.update(path, (file) => (file?.getText() ?? "") + text)).status,
  read: async (path) => (await client.readFile(path, { at: "latest" })).getText(),
  list: (prefix) => joinItems(client.listFiles({ prefix }), (entry) => entry.path),
  search: (pattern) => joinItems(client.searchFiles(pattern), (match) => `${match.path}:${match.line}`),
  follow: (to) => joinItems(client.listHistory({ to: Number(to), follow: true }), (change) => change.position),
  tag: (name, position) => client.setTag(name, Number(position)),
  suspend: async (pattern) => (await client.suspendAgents(pattern)).map((summary) => summary.lastSequence).join(" "),
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, first, second, third] = JSON.parse(line);
  let result: unknown;
  try {
    result = await calls[name]?.(first, second, third);
  } catch (error) {
    if (!(error instanceof CutlogError)) throw error;
    console.error(error.message);
    if (error instanceof UnknownOutcomeError) unknownOutcome = error;
    result = error instanceof UnknownOutcomeError ? `unknown ${error.sequence}` : `error ${error.code}`;
  }
  console.log(JSON.stringify(String(result ?? "")));
}
