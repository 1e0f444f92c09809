// Everything reaches the page as text. Nodes are changed in place, so focus and selections survive an update.

const LETTERS = "[\\u0590-\\u08ff\\ufb1d-\\ufdff\\ufe70-\\ufefc\\u{10800}-\\u{10fff}\\u{1e800}-\\u{1efff}]+";
const RIGHT_TO_LEFT = new RegExp(`(${LETTERS}(?:[ \\u200c\\u200d]+${LETTERS})*)`, "u");

export function byId(id) {
  return document.getElementById(id);
}

export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.flatMap((child) => (typeof child === "string" ? isolated(child) : child)));
  return node;
}

export function setText(node, text) {
  if (node.textContent !== text) node.replaceChildren(...isolated(String(text)));
}

/** Figures after a name in a right-to-left script would join it, and change places. */
function isolated(text) {
  const parts = text.split(RIGHT_TO_LEFT);
  const isolate = (words) => Object.assign(document.createElement("bdi"), { textContent: words });
  return parts.map((part, index) => (index % 2 === 1 ? isolate(part) : part)).filter(Boolean);
}

/** Gives a parent exactly one child for each item. */
export function fill(parent, items, create, update) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  while (parent.children.length < items.length) parent.append(create());
  items.forEach((item, index) => {
    update(parent.children[index], item, index);
  });
}

/** Each heading is its text and its classes. */
export function fillHeadings(table, headings) {
  const update = (cell, [text, look]) => {
    setText(cell, text);
    cell.className = look;
  };
  fill(table.tHead.rows[0], headings, () => element("th"), update);
}

/** A cell is a string, {text, look, title}, or a function that draws it. It also takes the classes of its column's heading. */
export function fillTable(table, rows) {
  const headings = table.tHead.rows[0].cells;
  const fillCell = (node, cell, column) => {
    if (typeof cell === "function") {
      node.className = headings[column].className;
      cell(node);
      return;
    }
    const { text, look = "", title = text } = typeof cell === "string" ? { text: cell } : cell;
    setText(node, text);
    node.className = `${headings[column].className} ${look}`;
    node.title = title;
  };
  const fillRow = (node, cells) => fill(node, cells, () => element("td"), fillCell);
  const key = table.contains(document.activeElement) && document.activeElement.dataset.key;
  fill(table.tBodies[0] ?? table.createTBody(), rows, () => element("tr"), fillRow);
  if (key && key !== document.activeElement.dataset.key) {
    // The focus follows its subject to another row. If that has gone, Enter must not open whatever took its place.
    table.tabIndex = -1;
    (table.querySelector(`[data-key="${CSS.escape(key)}"]`) ?? table).focus({ preventScroll: true });
  }
}

/** A table cell that calls for attention, by its shape as well as its colour. */
export function trouble(text) {
  return { text: `▲ ${text}`, look: "strong bad" };
}
