/** Paths are bytes. In one that is not UTF-8, each byte above 127 is a lone surrogate from U+DC80 to U+DCFF. */

import type { Content, Operation } from "./model.js";

const BASE64_SUFFIX = "_base64";
// With the flag u, these match no half of a pair.
const ESCAPED_BYTE = /([\udc80-\udcff])/u;
const LONE_SURROGATE = /\p{Surrogate}/u;

function checkCharacters(text: string): string {
  if (LONE_SURROGATE.test(text)) throw new TypeError("the text has half of a surrogate pair, which is no character");
  return text;
}

function encodeText(text: string): Buffer {
  const parts = text.split(ESCAPED_BYTE).map((part, index) => {
    if (index % 2 === 1) return Buffer.of(part.charCodeAt(0) - 0xdc00);
    return Buffer.from(checkCharacters(part));
  });
  return Buffer.concat(parts);
}

function escapeBytes(bytes: Buffer): string {
  return bytes.toString("latin1").replace(/[\x80-\xff]/g, (byte) => String.fromCharCode(0xdc00 + byte.charCodeAt(0)));
}

/** Percent-encodes all but letters, digits, "/", "_" and "-". */
export function quoteText(text: string): string {
  const formatByte = (byte: string) => `%${byte.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return encodeText(text)
    .toString("latin1")
    .replace(/[^\w/-]/g, formatByte);
}

export function formatAgentRoute(name: string): string {
  return `/v1/agents/${quoteText(name).replaceAll("/", "%2f")}`;
}

export function toBytes(content: Content): Uint8Array {
  return typeof content === "string" ? encodeText(content) : content;
}

/** Uses base64 unless the escaped text is shorter, because the limit of a request's body allows only for base64. */
function encodeField(name: string, value: Content): string {
  if (typeof value === "string" && !LONE_SURROGATE.test(value)) {
    const quoted = JSON.stringify(value);
    if (quoted.length - 2 <= (value.length * 4) / 3) return `"${name}":${quoted}`;
  }
  const { buffer, byteOffset, byteLength } = toBytes(value);
  return `"${name}${BASE64_SUFFIX}":"${Buffer.from(buffer, byteOffset, byteLength).toString("base64")}"`;
}

function encodeObject(fields: object, ...encodedFields: string[]): string {
  return `${JSON.stringify(fields).slice(0, -1)},${encodedFields.join(",")}}`;
}

export function encodeOperation(operation: Operation): string {
  const fields = { op: operation.op, base_version: operation.baseVersion, base_sequence: operation.baseSequence };
  const path = encodeField("path", operation.path);
  if (operation.op !== "put") return encodeObject(fields, path);
  const content = typeof operation.content === "string" ? checkCharacters(operation.content) : operation.content;
  return encodeObject({ ...fields, mode: operation.mode }, path, encodeField("content", content));
}

export function encodeChange(epoch: number, files: Iterable<string>, message = "", requiresPrevious = false): Buffer {
  const fields = { epoch, requires_previous: requiresPrevious };
  return Buffer.from(encodeObject(fields, encodeField("message", message), `"files":[${[...files].join(",")}]`));
}

/** Converts parsed JSON to the forms of model.ts, and reports the positions at every depth. */
export function decodeValue(value: unknown, observePosition: (position: number) => void): unknown {
  if (Array.isArray(value)) return value.map((element) => decodeValue(element, observePosition));
  if (typeof value !== "object" || value === null) return value;
  const decoded: Record<string, unknown> = {};
  for (const [name, field] of Object.entries(value)) {
    if (name.endsWith(BASE64_SUFFIX)) {
      const bytes = Buffer.from(field, "base64");
      decoded[name.slice(0, -BASE64_SUFFIX.length)] = name.startsWith("content") ? bytes : escapeBytes(bytes);
      continue;
    }
    // Only in a file's entry, which has a sha256, is a version a position.
    const isPosition = name === "position" || name === "progress" || (name === "version" && "sha256" in value);
    if (isPosition && typeof field === "number") observePosition(field);
    decoded[name.replace(/_(.)/g, (_, letter) => letter.toUpperCase())] = decodeValue(field, observePosition);
  }
  return decoded;
}
