package rowid

// SequenceTable has the highest key of each AUTOINCREMENT table, and the highest retired key of other tables.
const SequenceTable = "sqlite_sequence"

// CreateSequenceTableSQL makes SQLite create SequenceTable, which no statement may create directly.
const CreateSequenceTableSQL = "CREATE TABLE quorate_create_sequence (id INTEGER PRIMARY KEY AUTOINCREMENT);\nDROP TABLE quorate_create_sequence;\n"
