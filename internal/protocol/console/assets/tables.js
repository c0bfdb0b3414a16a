import { createButton, createCell, createRow, formatTime, getElement, renderRows, updateChildren } from "./dom.js";
import { refreshPanel } from "./panel.js";

const RETRY_DELAY_MILLISECONDS = 3000;
const LIST_TABLES_SQL = `SELECT t.name, t.type, t.ncol, count(i.name) FROM pragma_table_list AS t
  LEFT JOIN sqlite_schema AS i ON i.tbl_name = t.name AND i.type = 'index'
  WHERE t.schema = 'main' AND t.type <> 'shadow' AND t.name NOT GLOB 'sqlite_*' AND t.name NOT GLOB 'quorate_pg_*' GROUP BY t.name ORDER BY t.name`;

let isOutdated = true;

export function markTablesOutdated() {
  isOutdated = true;
}

// The list is not polled, because its query would count as traffic.
export async function refreshOutdatedTables() {
  if (!isOutdated) return;
  isOutdated = false;
  const error = await refreshPanel("tables", `/db/query?${new URLSearchParams({ q: LIST_TABLES_SQL })}`, ({ results: [result] }) => {
    if (result.error) throw new Error(result.error);
    renderRows("tables", result.values, ([name, type, columnCount, indexCount]) => createRow(name,
      createCell(createButton(name, { tableName: name })), createCell(type), createCell(columnCount, "number"), createCell(indexCount, "number")));
    updateChildren(getElement("tables-time"), `as of ${formatTime(Date.now())}`);
  });
  if (error && error.errorClass !== "forbidden") setTimeout(markTablesOutdated, RETRY_DELAY_MILLISECONDS);
}
