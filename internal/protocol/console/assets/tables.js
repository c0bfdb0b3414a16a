import { createButton, createCell, createRow, getElement, renderRows } from "./dom.js";
import { refreshPanel } from "./panel.js";

const LIST_TABLES_SQL = `SELECT t.name, t.type, t.ncol, count(i.name) FROM pragma_table_list AS t
  LEFT JOIN sqlite_schema AS i ON i.tbl_name = t.name AND i.type = 'index'
  WHERE t.schema = 'main' AND t.type <> 'shadow' AND t.name NOT GLOB 'sqlite_*' GROUP BY t.name ORDER BY t.name`;

// The list is not polled, because its query would count as traffic.
export function refreshTables() {
  return refreshPanel("tables", `/db/query?${new URLSearchParams({ q: LIST_TABLES_SQL })}`, ({ results: [result] }) => {
    if (result.error) throw new Error(result.error);
    renderRows("tables", result.values, ([name, type, columnCount, indexCount]) => createRow(name,
      createCell(createButton(name, { tableName: name })), createCell(type), createCell(columnCount, "number"), createCell(indexCount, "number")));
  });
}

export function handleTableClick({ target: { dataset: { tableName } } }) {
  if (tableName === undefined) return;
  getElement("sql").value = `SELECT * FROM "${tableName.replaceAll('"', '""')}" LIMIT 100`;
  getElement("sql").focus();
}
