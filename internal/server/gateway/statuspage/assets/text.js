// Paths, messages and contents are bytes. In a string, a byte that is not UTF-8 is the lone surrogate U+DC00 plus its value.

const SURROGATE_OFFSET = 0xdc00;
const MULTIBYTE_SEQUENCE = /[\xc2-\xdf][\x80-\xbf]|[\xe0-\xef][\x80-\xbf]{2}|[\xf0-\xf4][\x80-\xbf]{3}|[\x80-\xff]/g;

const formatHex = (code) => code.toString(16).padStart(2, "0");

// binary has one character for each byte.
export const decodeBytes = (binary) => binary.replace(MULTIBYTE_SEQUENCE, (sequence) => {
  const bytes = [...sequence].map((character) => character.charCodeAt(0));
  try {
    return decodeURIComponent(bytes.map((byte) => `%${formatHex(byte)}`).join(""));
  } catch {
    return String.fromCharCode(...bytes.map((byte) => SURROGATE_OFFSET + byte));
  }
});

// Returns a JSON field that the API sends as NAME or as NAME_base64.
export const getText = (object, name) => object[name] || decodeBytes(atob(object[`${name}_base64`] ?? ""));

export const encodeComponent = (text) => text.replace(/(\p{Cs})|\P{Cs}+/gu, (part, surrogate) =>
  surrogate ? `%${formatHex(part.charCodeAt(0) & 0xff)}` : encodeURIComponent(part));

export const decodeComponent = (text) => decodeBytes(text.replace(/%([0-9a-f]{2})/gi, (_, hex) => String.fromCharCode(parseInt(hex, 16))));

function escapeCharacter(character) {
  const code = character.charCodeAt(0);
  return code < 0x80 || code >= SURROGATE_OFFSET ? `\\x${formatHex(code & 0xff)}` : `\\u{${formatHex(code)}}`;
}

// These escape the characters that would be invisible, or would reorder the text around them.
export const formatLine = (text) => text.replace(/[\p{Cs}\p{Cc}\p{Bidi_Control}]/gu, escapeCharacter);
export const formatLines = (text) => text.replace(/[^\t\r\n]+|\r(?!\n)/g, formatLine);

export const formatCount = (count) => Math.round(count).toLocaleString("en");
export const formatTime = (time) => new Date(time).toLocaleString("sv"); // local time in the order of ISO 8601
export const splitLines = (text) => text.match(/[^\n]*\n|[^\n]+/g) ?? [];
