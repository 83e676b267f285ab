/** Runs `cutlog mcp` under the official SDK, which validates every message. test/clients sets the variables. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { Client as MCPClient } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import { Client } from "../src/index.js";

test("the official SDK calls every tool", async (context) => {
  const name = randomUUID();
  const env = { ...(process.env as Record<string, string>), CUTLOG_AGENT: name };
  const session = new MCPClient({ name: "test", version: "1" });
  await session.connect(new StdioClientTransport({ command: `${process.env.CUTLOG_TEST_BINARY}`, args: ["mcp"], env }));
  context.after(() => session.close());

  const uncalledTools = new Set((await session.listTools()).tools.map((tool) => tool.name));
  const callTool = async (tool: string, toolArguments: Record<string, unknown>, isErrorExpected = false) => {
    uncalledTools.delete(tool);
    const result = await session.callTool({ name: tool, arguments: toolArguments });
    const text = (result.content as { text: string }[]).map((part) => part.text).join("");
    assert.equal(result.isError ?? false, isErrorExpected, text);
    return isErrorExpected ? text : JSON.parse(text);
  };

  const path = `${name}/main.ts`;
  const creation = { message: "Create", files: [{ op: "put", path, base_version: 0, content: "old\nkept\nold\n" }] };
  const { position } = await callTool("save_change", creation);
  const edit = { op: "edit", path, base_version: String(position), old_text: "old", new_text: "new" };
  await callTool("save_change", { message: "Ambiguous", files: [edit] }, true);
  const edited = await callTool("save_change", { message: "Rename", files: [{ ...edit, replace_all: true }] });
  assert.equal((await callTool("read_file", { path, start_line: 2, line_count: 2 })).content, "kept\nnew\n");
  assert.equal((await callTool("list_files", { prefix: name })).files[0].version, edited.position);
  assert.equal((await callTool("search_files", { pattern: "new", prefix: name })).matches.length, 2);
  assert.equal((await callTool("get_outcome", { sequence: 2 })).position, edited.position);
  assert.match(JSON.stringify(await callTool("read_history", { path })), /Rename.*Create/);
  assert.match(JSON.stringify(await callTool("show_change", { position: edited.position })), /-old\\n\+new\\n/);
  assert.deepEqual([...uncalledTools], []);

  // The session outlasts a suspension.
  const admin = new Client();
  await admin.suspendAgents(name);
  assert.match(await callTool("save_change", creation, true), /nothing was saved: agent_suspended/);
  await admin.resumeAgents(name);
  assert.equal((await callTool("save_change", creation)).sequence, 3);
});
