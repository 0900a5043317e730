"use strict";
const REFRESH_INTERVAL_MS = 5000;
const collator = new Intl.Collator(undefined, { numeric: true });
const view = { column: null, descending: false, filter: "" };

function applyTableView() {
  const table = document.getElementById("banks");
  if (!table) return;
  document.getElementById("filter").value = view.filter;
  const rows = [...table.tBodies[0].rows];
  for (const row of rows) {
    const text = [...row.cells].slice(0, 3).map((cell) => cell.textContent).join(" ");
    row.hidden = !text.toLowerCase().includes(view.filter.toLowerCase());
  }
  if (view.column === null) return;
  const headings = [...table.tHead.rows[0].cells];
  for (const heading of headings) heading.removeAttribute("aria-sort");
  headings[view.column].setAttribute("aria-sort", view.descending ? "descending" : "ascending");
  const isNumeric = headings[view.column].classList.contains("number");
  const keyedRows = rows.map((row) => {
    const text = row.cells[view.column].textContent.trim();
    return [isNumeric ? parseFloat(text.replaceAll(",", "") || "-1") : text, row];
  });
  const compare = isNumeric ? (first, second) => first - second : collator.compare;
  keyedRows.sort(([first], [second]) => compare(first, second) * (view.descending ? -1 : 1));
  table.tBodies[0].replaceChildren(...keyedRows.map(([, row]) => row));
}

document.addEventListener("click", (event) => {
  const heading = event.target.closest("#banks th");
  if (!heading) return;
  const isSorted = view.column === heading.cellIndex;
  view.descending = isSorted ? !view.descending : heading.classList.contains("number");
  view.column = heading.cellIndex;
  applyTableView();
});

document.addEventListener("input", (event) => {
  if (event.target.id !== "filter") return;
  view.filter = event.target.value;
  applyTableView();
});

async function replaceElements(url, ids) {
  const response = await fetch(url, { signal: AbortSignal.timeout(3 * REFRESH_INTERVAL_MS) });
  if (!response.ok) throw new Error(`${url}: status ${response.status}`);
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  for (const id of ids) document.getElementById(id).replaceWith(page.getElementById(id));
}

// The round panel is cheap and always refreshed. The history follows only a new version.
async function refreshPage() {
  try {
    if (!document.hidden) {
      await replaceElements("round", ["round"]);
      const [round, history] = ["round", "history"].map((id) => document.getElementById(id));
      const isTyping = document.activeElement.matches("input");
      if (round.dataset.version !== history.dataset.version && !isTyping) {
        await replaceElements(location.href, ["history", "subtitle"]);
        applyTableView();
      }
      document.getElementById("connection-error").hidden = true;
    }
  } catch {
    document.getElementById("connection-error").hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

if (document.getElementById("round")) setTimeout(refreshPage, REFRESH_INTERVAL_MS);
