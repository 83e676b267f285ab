// One version of a file, and the file's history.
import { fetchResponse, readBlob } from "./api.js";
import { createControls, createElement, createError, createNote, createPanel } from "./dom.js";
import { createChangeList } from "./history.js";
import { createField, createForm, createLink, createPathHeading } from "./routes.js";
import { decodeBytes, encodeComponent, formatCount, formatLines, splitLines } from "./text.js";

const MAX_SHOWN_BYTES = 256 << 10;
const MAX_SHOWN_LINE_COUNT = 5000;

// change selects the content that the change at that position put, even if it lost.
function fetchFile({ path = "", at, change }, headers) {
  const route = change ? `v1/history/${encodeComponent(change)}/files` : "v1/files";
  return fetchResponse(`${route}/${encodeComponent(path)}`, { at: change ? "" : at }, headers);
}

// A link cannot send the token, so the content passes through a blob.
function createDownloadButton(query) {
  const result = createElement("span", {});
  async function downloadFile() {
    result.replaceChildren("Loading…");
    try {
      const href = URL.createObjectURL(await readBlob(await fetchFile(query)));
      createElement("a", { href, download: query.path.split("/").at(-1) }).click();
      URL.revokeObjectURL(href);
      result.replaceChildren();
    } catch (error) {
      result.replaceChildren(createError(error));
    }
  }
  return createElement("span", {}, createElement("button", { onclick: downloadFile }, "Download"), " ", result);
}

function createContent(bytes, size) {
  if (size === 0) return [createNote("The file is empty.")];
  if (bytes.includes(0)) return [createNote("The file is binary.")];
  const lines = splitLines(formatLines(decodeBytes(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""))));
  const isTruncated = lines.splice(MAX_SHOWN_LINE_COUNT).length > 0 || bytes.length < size;
  return [
    isTruncated ? createNote("The file is large, so only its start is shown.") : "",
    createElement("pre", { className: "content" }, ...lines.map((line) => createElement("span", {}, line))),
  ];
}

async function loadFile(query) {
  const response = await fetchFile(query, { Range: `bytes=0-${MAX_SHOWN_BYTES - 1}` });
  const [position, version, mode, size] = ["Position", "Version", "Mode", "Size"].map((name) => response.headers.get(`Cutlog-${name}`));
  const bytes = new Uint8Array(await (await readBlob(response)).slice(0, MAX_SHOWN_BYTES).arrayBuffer());
  const { path, change } = query;
  return [
    createControls(change ? "As saved by this change, whether or not it applied" : `At position ${position}`, createLink(`Change ${version}`, "change", { position: version, path }),
      createLink("Newest", "file", { path }), `${mode}, ${formatCount(size)} bytes`, createDownloadButton({ path, change, at: position })),
    ...createContent(bytes, Number(size)),
  ];
}

export const createFileView = (query) => [
  createPathHeading(query.path, query.change ?? query.at),
  createForm("file", { path: query.path }, createField("Position or tag", "at", query.at)),
  createPanel(() => loadFile(query)),
  createElement("h3", {}, "History of this file"),
  createChangeList({ path: query.path }),
];
