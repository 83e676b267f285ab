// Text from the cluster reaches the page only through text nodes, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createNote = (...children) => createElement("p", { className: "muted" }, ...children);
export const createControls = (...children) => createElement("div", { className: "controls" }, ...children);
export const createError = (error) => createElement("p", { className: "degraded", role: "alert" }, error.message);
export const createFailure = (error, retry) => [createError(error), error.isPermanent ? "" : createElement("button", { onclick: retry }, "Retry")];

// A cell is a node, a string, or an array of them.
export const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, ...[cell].flat())));

export const createTable = (className, headings, rows) => createElement("table", { className },
  createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
  createElement("tbody", {}, ...rows));

// Keeps equal children, and those of a live list that the user points at or has focused.
export function updateChildren(element, ...children) {
  const isEqual = children.length === element.childNodes.length && children.every((child, index) => child.isEqualNode(element.childNodes[index]));
  if (!isEqual && !element.closest(".live")?.matches(":hover, :focus-within")) element.replaceChildren(...children);
}

// Returns an element that shows the nodes from loadChildren, or its error. Each view has its own, so a late response changes no later view.
export function createPanel(loadChildren) {
  const panel = createElement("div", {});
  async function loadPanel() {
    panel.replaceChildren(createNote("Loading…"));
    try {
      panel.replaceChildren(...await loadChildren());
    } catch (error) {
      panel.replaceChildren(...createFailure(error, loadPanel));
    }
  }
  loadPanel();
  return panel;
}
