// Lists of changes, newest first.
import { fetchJSON } from "./api.js";
import { createControls, createElement, createError, createFailure, createNote, createRow, createTable, updateChildren } from "./dom.js";
import { createField, createForm, createLink } from "./routes.js";
import { formatLine, formatTime, getText } from "./text.js";

const REFRESH_INTERVAL_MILLISECONDS = 2000;
const HEADINGS = ["Position", "Outcome", "Time", "Agent", "File", "Message"];

function createChangeRow(change, filter) {
  const { position, status, agent } = change, path = getText(change, "path");
  // The tree at a loser's position has the winner's content.
  const fileLink = status === "applied" ? createLink(formatLine(path), "file", { path, at: position }) : createLink(formatLine(path), "change", { position, path });
  return createRow(
    createLink(position, "change", { position, path: filter.path }),
    createElement("span", { className: status }, status),
    status === "invalid" ? "" : formatTime(change.time),
    createLink(agent, "history", { agent }),
    [path && fileLink, change.file_count > 1 ? ` +${change.file_count - 1}` : ""],
    formatLine(getText(change, "message").split(/\r?\n/)[0].replace(/^(.{200}).+/su, "$1…")));
}

async function loadChanges(filter) {
  const { changes, older_position, oldest_position } = await fetchJSON("page/history", filter);
  const controls = createControls(
    filter.to ? createLink("Newest", "history", { ...filter, to: "" }) : "",
    older_position ? createLink("Older", "history", { ...filter, to: older_position }) : "");
  const expiry = !older_position && oldest_position > 1 ? [createNote(`The history before position ${oldest_position} has expired.`)] : [];
  if (changes) return [controls, createTable("changes", HEADINGS, changes.map((change) => createChangeRow(change, filter))), ...expiry];
  const range = older_position ? ` after position ${older_position}` : expiry.length ? " is retained" : "";
  return [controls, createNote(`No matching change${range}.`), ...expiry];
}

// The list refreshes until it leaves the document, unless filter has an upper bound.
export function createChangeList(filter) {
  const list = createElement("div", { id: "history" }, createNote("Loading…"));
  async function refreshList(isFirst) {
    // A live list retries by itself.
    const children = await loadChanges(filter).catch((error) => filter.to ? createFailure(error, () => refreshList(true)) : [createError(error)]);
    if (isFirst) list.replaceChildren(...children);
    else updateChildren(list, ...children);
    if (!filter.to) setTimeout(() => list.isConnected && refreshList(false), REFRESH_INTERVAL_MILLISECONDS);
  }
  refreshList(true);
  return createElement("div", { className: filter.to ? "" : "live" }, list);
}

export function createHistoryView({ agent, path, prefix, status, to }) {
  const options = ["", "applied", "conflict", "invalid"].map((value) => createElement("option", { value, selected: value === status }, value || "any"));
  return [
    createElement("h2", {}, "History"),
    createForm("history", {}, createField("Agent", "agent", agent), createField("File", "path", path), createField("Directory", "prefix", prefix),
      createField("Up to position or tag", "to", to), createElement("label", {}, "Outcome", createElement("select", { name: "status" }, ...options))),
    createChangeList({ agent, path, prefix, status, to }),
  ];
}
