// A view's URL is #NAME?PARAMETERS. Links, reloads and Back therefore need no code.
import { createElement } from "./dom.js";
import { decodeComponent, encodeComponent, formatLine } from "./text.js";

// Omits the parameters without a value, which the API refuses.
export function formatURL(base, query = {}) {
  const pairs = Object.entries(query).filter(([, value]) => (value ?? "") !== "");
  const text = pairs.map(([name, value]) => `${name}=${encodeComponent(`${value}`).replaceAll("%2F", "/")}`).join("&");
  return text ? `${base}?${text}` : base;
}

// The page prints positions with commas.
const parseValue = (name, text) => ["at", "to", "position"].includes(name) && /^\d{1,3}(,\d{3})+$/.test(text) ? text.replaceAll(",", "") : text;

export function parseRoute() {
  const [, name, text] = location.hash.match(/^#?([^?]*)\??(.*)$/);
  const pairs = [...text.matchAll(/([^&=]+)=([^&]+)/g)].map(([, key, value]) => [key, parseValue(key, decodeComponent(value))]);
  return { name: name || "status", query: Object.fromEntries(pairs) };
}

export const createLink = (text, name, query) => createElement("a", { href: formatURL(`#${name}`, query) }, `${text}`);

// Loads the view again if url is the current one.
export function openURL(url) {
  if (new URL(url, location).href === location.href) dispatchEvent(new Event("hashchange"));
  else location.assign(url);
}

export const createField = (label, name, value = "") => createElement("label", {}, label, createElement("input", { name, value, autocapitalize: "off" }));

// Returns a form that opens the view called name, with query and the values of fields.
export function createForm(name, query, ...fields) {
  const form = createElement("form", { className: "controls" }, ...fields, createElement("button", {}, "Show"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const values = [...form.querySelectorAll("[name]")].map((field) => [field.name, field.value]);
    openURL(formatURL(`#${name}`, { ...query, ...Object.fromEntries(values) }));
  };
  return form;
}

// Returns a heading that links to each directory above path.
export function createPathHeading(path, at) {
  const names = path ? path.split("/") : [];
  const parts = names.flatMap((name, index) => [" / ",
    index === names.length - 1 ? formatLine(name) : createLink(formatLine(name), "tree", { path: names.slice(0, index + 1).join("/"), at })]);
  return createElement("h2", {}, createLink("Files", "tree", { at }), ...parts);
}
