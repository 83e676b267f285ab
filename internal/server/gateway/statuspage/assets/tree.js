// One directory at one position.
import { fetchResponse, readLines } from "./api.js";
import { createControls, createNote, createPanel, createRow, createTable } from "./dom.js";
import { createField, createForm, createLink, createPathHeading } from "./routes.js";
import { formatCount, formatLine, getText } from "./text.js";

const PAGE_ENTRY_COUNT = 200;

function createEntryRow(entry, at) {
  const path = getText(entry, "path"), name = formatLine(path.split("/").at(-1));
  if (entry.mode === "directory") return createRow(createLink(`${name}/`, "tree", { path, at }), "", "");
  return createRow([createLink(name, "file", { path, at }), entry.mode === "file" ? "" : ` (${entry.mode})`],
    formatCount(entry.size), createLink(entry.version, "change", { position: entry.version, path }));
}

async function loadDirectory({ path, at, after }) {
  const response = await fetchResponse("v1/tree", { prefix: path, at, start_after: after, depth: 1 });
  const position = response.headers.get("Cutlog-Position"); // links stay at it while saves arrive
  const entries = await readLines(response, PAGE_ENTRY_COUNT + 1);
  const hasMore = entries.splice(PAGE_ENTRY_COUNT).length > 0;
  return [
    createControls(`At position ${position}`, createLink("Newest", "tree", { path }), createLink("History", "history", { prefix: path, to: position }),
      after ? createLink("First entries", "tree", { path, at: position }) : "",
      hasMore ? createLink("Next entries", "tree", { path, at: position, after: getText(entries.at(-1), "path") }) : ""),
    entries.length ? createTable("entries", ["Name", "Bytes", "Version"], entries.map((entry) => createEntryRow(entry, position))) :
      createNote(path && !after ? "This directory does not exist at this position." : "No files."),
  ];
}

export const createTreeView = (query) => [
  createPathHeading(query.path, query.at),
  createForm("tree", { path: query.path }, createField("Position or tag", "at", query.at)),
  createPanel(() => loadDirectory(query)),
];
