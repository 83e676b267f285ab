// One change with its patches, and both sides of its conflicts.
import { convertError, fetchJSON } from "./api.js";
import { createControls, createElement, createError, createNote, createPanel } from "./dom.js";
import { createLink } from "./routes.js";
import { formatCount, formatLine, formatLines, formatTime, getText, splitLines } from "./text.js";

const LINE_CLASSES = { "+": "added", "-": "deleted", "@": "muted" };

const describeEntry = (entry) => entry ? `${entry.mode}, ${formatCount(entry.size)} bytes` : "absent";

function describeConflict(conflict, change) {
  const { reason, agent, position } = conflict, path = getText(conflict, "path");
  const link = createLink(`position ${position}`, "change", { position, path: reason.endsWith("_mismatch") ? path : "" });
  if (reason === "previous_not_applied") return [`${reason}: the agent's previous change did not apply`, ...(position ? [", at ", link] : [])];
  return [`${reason} `, createLink(formatLine(path), "change", { position: change.position, path }), ...(position ? [`: lost to ${agent} at `, link] : [])];
}

// fileQuery selects the side's own content.
function createSide(title, side, { base, lacks_base }, fileQuery) {
  const lines = splitLines(formatLines(getText(side, "patch"))).map((line) => createElement("span", { className: LINE_CLASSES[line[0]] ?? "" }, line));
  return createElement("div", {},
    createControls(title, createElement("span", { className: "muted" }, `${lacks_base ? "base not retained" : describeEntry(base)} → ${describeEntry(side.entry)}`),
      side.entry ? createLink("Open", "file", fileQuery) : ""),
    side.error ? createError(convertError(side.error)) : "",
    lines.length ? createElement("pre", {}, ...lines) : "",
    side.note ? createNote(side.note) : "");
}

function createFile(file, { position, agent, status }) {
  const path = getText(file, "path"), { conflict } = file;
  const sides = [status === "applied" ? createSide("", file.saved, file, { path, at: position }) :
    createSide(createElement("b", { className: "conflict" }, `Not applied: ${agent}`), file.saved, file, { path, change: position })];
  if (file.winner) {
    const title = file.has_sole_winner ? `Applied: ${conflict.agent} at position ${conflict.position}` : "In the tree: all changes since the base";
    sides.push(createSide(createElement("b", { className: "applied" }, title), file.winner, file, { path, at: position }));
  }
  return createElement("article", {},
    createElement("h3", {}, createLink(formatLine(path), "change", { position, path })), createElement("div", { className: "sides" }, ...sides));
}

async function loadChange({ position, path, offset }) {
  const change = await fetchJSON("page/change", { position, path, offset });
  const { agent, status, conflict_count, next_offset } = change, message = getText(change, "message");
  const conflicts = (change.conflicts ?? []).map((conflict) => createElement("li", {}, ...describeConflict(conflict, change)));
  if (conflict_count > conflicts.length) conflicts.push(createElement("li", {}, `${formatCount(conflict_count - conflicts.length)} more conflicts`));
  return [
    createElement("p", {}, createLink(agent, "history", { agent }), `, sequence ${change.sequence}: `,
      createElement("span", { className: status }, status), status === "invalid" ? "" : `, ${formatTime(change.time)}`),
    message && createElement("pre", {}, formatLines(message)),
    conflicts.length ? createElement("ul", { id: "conflicts" }, ...conflicts) : "",
    createControls(
      createLink("Tree at this position", "tree", { at: position }),
      path ? createLink("This file and its history", "file", { path, at: position }) : "",
      path || offset ? createLink("Whole change", "change", { position }) : "",
      next_offset ? createLink(`Next files (${formatCount(change.file_count - next_offset)} more)`, "change", { position, offset: next_offset }) : ""),
    ...(change.files?.map((file) => createFile(file, change)) ?? [createNote(`The change puts or deletes no ${path || offset ? "such " : ""}file.`)]),
  ];
}

export const createChangeView = (query) =>
  [createElement("h2", {}, `Change ${formatLine(query.position ?? "")}`), createPanel(() => loadChange(query))];
