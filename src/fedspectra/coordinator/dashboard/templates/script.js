"use strict";
const REFRESH_INTERVAL_MS = 5000;
const collator = new Intl.Collator(undefined, { numeric: true });
// `filter` is a text, `sort` a heading in lower case, and `order` is "descending" or absent.
const query = new URLSearchParams(location.search);

// Sorts and filters the table in `page`: this document, or one that a refresh fetched.
function applyTableView(page) {
  const table = page.querySelector(".sortable");
  if (!table) return;
  const rows = [...table.tBodies[0].rows];
  const headings = [...table.tHead.rows[0].cells];
  const filter = (query.get("filter") ?? "").trim().toLowerCase();
  for (const row of rows) {
    const cells = [...row.cells].filter((_, index) => !headings[index].classList.contains("number"));
    row.hidden = !cells.map((cell) => cell.textContent).join(" ").toLowerCase().includes(filter);
  }
  page.getElementById("no-match").hidden = !filter || rows.some((row) => !row.hidden);
  const column = headings.findIndex((heading) => heading.textContent.toLowerCase() === query.get("sort"));
  const descending = query.get("order") === "descending";
  if (column < 0) return;
  for (const heading of headings) heading.removeAttribute("aria-sort");
  headings[column].setAttribute("aria-sort", descending ? "descending" : "ascending");
  const isNumeric = headings[column].classList.contains("number");
  const keyedRows = rows.map((row) => {
    const text = row.cells[column].textContent.trim();
    return [isNumeric ? parseFloat(text.replaceAll(",", "") || "-1") : text, row];
  });
  const compare = isNumeric ? (first, second) => first - second : collator.compare;
  keyedRows.sort(([first], [second]) => compare(first, second) * (descending ? -1 : 1));
  table.tBodies[0].replaceChildren(...keyedRows.map(([, row]) => row));
}

function changeView(changes) {
  for (const [name, value] of Object.entries(changes)) {
    if (value) query.set(name, value);
    else query.delete(name);
  }
  history.replaceState(null, "", `?${query}${location.hash}`);
  applyTableView(document);
}

document.addEventListener("click", (event) => {
  const heading = event.target.closest(".sortable th");
  if (!heading) return;
  const order = heading.getAttribute("aria-sort");
  const descending = order ? order === "ascending" : heading.classList.contains("number");
  changeView({ sort: heading.textContent.toLowerCase(), order: descending ? "descending" : "" });
});

// Another range of versions keeps the table's filter and order.
function copyView(parameters) {
  for (const name of ["filter", "sort", "order"]) {
    if (query.has(name)) parameters.set(name, query.get(name));
    else parameters.delete(name);
  }
  return parameters;
}

document.addEventListener("click", (event) => {
  const link = event.target.closest(".range a");
  if (link) link.search = copyView(new URLSearchParams(link.search));
});

document.addEventListener("formdata", (event) => {
  if (!event.target.hasAttribute("action")) copyView(event.formData);
});

document.addEventListener("input", (event) => {
  if (event.target.id === "filter") changeView({ filter: event.target.value });
});

// A link is identified by its target, so that a refresh never gives a focused link another one.
// A form's `id` property is its input of that name, if it has one.
function getId(node) {
  return node.getAttribute?.("id") ?? node.getAttribute?.("href") ?? "";
}

// Makes `node` equal to `source` in place, which keeps the focus, selection, input and scrolling.
function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeType !== Node.ELEMENT_NODE) {
    node.nodeValue = source.nodeValue;
    return;
  }
  source.toggleAttribute("open", node.hasAttribute("open"));
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  let next = node.firstChild;
  for (const child of [...source.childNodes]) {
    let match = next;
    while (match && (match.nodeName !== child.nodeName || getId(match) !== getId(child))) match = getId(child) && match.nextSibling;
    if (match) updateNode(match, child);
    if (match && match === next) next = next.nextSibling;
    else node.insertBefore(match || child, next);
  }
  while (next?.nextSibling) next.nextSibling.remove();
  next?.remove();
}

async function updateElements(url, ids) {
  const response = await fetch(url, { signal: AbortSignal.timeout(3 * REFRESH_INTERVAL_MS) });
  if (!response.ok) throw new Error(`${url}: status ${response.status}`);
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const focused = document.activeElement;
  applyTableView(page);
  for (const id of ids) updateNode(document.getElementById(id), page.getElementById(id));
  focused.focus({ preventScroll: true }); // A row that moves loses the focus.
}

// The round panel is cheap and always refreshed. The rest follows when its state key changes.
async function refreshPage() {
  try {
    if (!document.hidden) {
      await updateElements("round", ["round"]);
      const [round, history] = ["round", "history"].map((id) => document.getElementById(id));
      if (round.dataset.state !== history.dataset.state) await updateElements(location.href, ["main", "subtitle"]);
      document.getElementById("connection-error").hidden = true;
    }
  } catch {
    document.getElementById("connection-error").hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

const filter = document.getElementById("filter");
if (filter) filter.value = query.get("filter") ?? "";
applyTableView(document);
if (document.getElementById("round")) setTimeout(refreshPage, REFRESH_INTERVAL_MS);
