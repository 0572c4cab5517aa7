// Builds elements. A string is always a text node, never markup.

/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {T} element @param {Attributes} attributes @param {Child[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Attributes} attributes @param {...Child} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {keyof SVGElementTagNameMap} tag @param {Attributes} attributes @param {...Child} children */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/** @param {Child[]} headings @param {Child[][]} rows The first cell of a row is its header. */
export function createTable(headings, rows) {
  /** @param {Child[]} cells */
  const createRow = ([header = "", ...cells]) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, header),
      ...cells.map((cell) => createElement("td", {}, cell)),
    );
  const headers = headings.map((heading) => createElement("th", { scope: "col" }, heading));
  const head = createElement("thead", {}, createElement("tr", {}, ...headers));
  return createElement("table", {}, head, createElement("tbody", {}, ...rows.map(createRow)));
}

/** @param {[string, Child][]} facts */
export function createFacts(facts) {
  const items = facts.flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", {}, value),
  ]);
  return createElement("dl", { class: "facts" }, ...items);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { class: "muted note" }, text);
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id ${id}`);
  return element;
}

/** Returns the value of the control `id`, or of the checked radio button in it. @param {string} id */
export function getValue(id) {
  const element = getElement(id);
  return /** @type {HTMLInputElement} */ (element.querySelector("input:checked") ?? element).value;
}

/**
 * Replaces only the children that differ, so that a refresh keeps selections and tooltips and makes
 * a screen reader repeat nothing. The focus moves from a replaced button to the one with its value.
 * @param {HTMLElement} parent @param {...Element} children
 */
export function updateChildren(parent, ...children) {
  const focusedValue = parent.querySelector("button:focus")?.getAttribute("value");
  if (parent.childNodes.length !== children.length) parent.replaceChildren(...children);
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current?.isEqualNode(child)) current?.replaceWith(child);
  });
  if (!focusedValue) return;
  const button = [...parent.querySelectorAll("button")].find((it) => it.value === focusedValue);
  (button ?? parent).focus({ preventScroll: true });
}
