-- +goose Up
CREATE TABLE goose_accounts (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE goose_invoices (account_id INTEGER REFERENCES goose_accounts ON DELETE CASCADE);
INSERT INTO goose_accounts (name) VALUES ('Maersk');
INSERT INTO goose_invoices VALUES (last_insert_rowid());

-- +goose Down
DROP TABLE goose_invoices;
DROP TABLE goose_accounts;
