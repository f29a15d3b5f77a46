// Construction of elements. Strings become text nodes, so no input is parsed as HTML.

const SVG_TAGS = new Set(["svg", "line", "circle", "text", "title"]);
const numberFormat = new Intl.NumberFormat("en-US");

export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "onclick") element.onclick = value;
    else element.setAttribute(name, value);
  }
  for (const child of children.flat()) if (child) element.append(child);
  return element;
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), ...children);
}

export function createTable(titles, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  const head = createElement("thead", {}, createRow("th", titles));
  const body = createElement("tbody", {}, rows.map((cells) => createRow("td", cells)));
  return createElement("div", { class: "table" }, createElement("table", {}, head, body));
}

export function createStateLabel(state) {
  return createElement("span", { class: `state ${state}` }, state);
}

export function formatCount(count) {
  return count == null ? "unknown" : numberFormat.format(count);
}

export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

export function showError(error) {
  if (error?.name === "AbortError") return;
  const element = document.getElementById("error");
  element.hidden = !error;
  element.textContent = error?.message ?? "";
}
