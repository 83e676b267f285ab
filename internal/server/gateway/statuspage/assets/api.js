// Requests to the gateway. Every error that leaves this module has a message for the user.
import { formatURL } from "./routes.js";

export const NO_RESPONSE = "The gateway has not responded, so this page may be outdated.";
const RESPONSE_TIMEOUT_MILLISECONDS = 30000;

const ERROR_SUMMARIES = {
  position_expired: "This part of the history has expired",
  position_not_published: "This position does not exist yet",
  content_redacted: "This version was redacted",
  content_lost: "This version's content was lost",
  undecodable_content: "This version's content does not decode",
  not_found: "Not found",
  invalid_argument: "Invalid input",
};

// Dispatches "response", whose detail is the Response, and "sample", whose detail is the cluster's state.
export const gatewayEvents = new EventTarget();

export function convertError({ code, message }) {
  if (code === "unauthenticated") return new Error("This page needs a token that is valid. Sign in above.");
  const summary = ERROR_SUMMARIES[code];
  return Object.assign(new Error(`${summary ?? "The request failed"}: ${message}`), { isPermanent: Boolean(summary) });
}

function throwNetworkError(cause) {
  throw new Error(NO_RESPONSE, { cause });
}

export async function fetchResponse(route, query, headers = {}) {
  const token = sessionStorage.getItem("token");
  if (token) headers.Authorization = `Bearer ${token.replace(/[^ -~]/g, "?")}`; // fetch throws on other characters
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MILLISECONDS);
  const response = await fetch(formatURL(route, query), { headers, cache: "no-store", signal: controller.signal })
    .catch(throwNetworkError).finally(() => clearTimeout(timer));
  gatewayEvents.dispatchEvent(new CustomEvent("response", { detail: response }));
  if (response.ok) return response;
  const body = await response.json().catch(() => ({})); // a proxy's errors are not JSON
  throw convertError(body.error ?? { message: `HTTP status ${response.status}` });
}

export const fetchJSON = async (route, query) => (await fetchResponse(route, query)).json().catch(throwNetworkError);
export const readBlob = (response) => response.blob().catch(throwNetworkError);

// Returns the first maxCount values of a stream of JSON lines, and cancels the rest.
export async function readLines(response, maxCount) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const values = [];
  for (let buffer = ""; ;) {
    const { value: chunk, done } = await reader.read().catch(throwNetworkError);
    if (done) throwNetworkError("the stream is truncated");
    const lines = (buffer + chunk).split("\n");
    buffer = lines.pop();
    for (const value of lines.map((line) => JSON.parse(line))) {
      if (value.error) throw convertError(value.error);
      if (value.end || values.push(value) === maxCount) {
        reader.cancel();
        return values;
      }
    }
  }
}
