// The transactions that each library runs against the cluster at DATABASE_URL.
import assert from "node:assert/strict";

export const url = process.env.DATABASE_URL;

const RETRYABLE_CODES = ["SQLITE_BUSY", "STREAM_EXPIRED", "UNAVAILABLE"];

function listCauses(error) {
  return error ? [error, ...listCauses(error.cause)] : [];
}

function isUniqueViolation(error) {
  return listCauses(error).some((cause) => cause.code === "SQLITE_CONSTRAINT" && cause.message.includes("UNIQUE constraint failed"));
}

// runTransaction(body) calls body(insertName) in a transaction. insertName(name) returns the generated ID.
// listRows() returns the { id, name } of all rows. The column name is unique.
export async function checkTransactions(runTransaction, listRows) {
  const initialRows = await listRows();
  await assert.rejects(runTransaction(async (insertName) => {
    await insertName("lost before the wipe");
    assert.ok((await fetch(`${url}/wipe-leader?holds_stream`, { method: "POST" })).ok);
    await insertName("lost after the wipe");
  }), (error) => listCauses(error).some((cause) => RETRYABLE_CODES.includes(cause.code)) || assert.fail(error));

  await assert.rejects(runTransaction(async (insertName) => {
    await insertName("rolled back");
    throw new Error("application error");
  }), /application error/);
  await assert.rejects(runTransaction(async (insertName) => {
    await insertName("duplicate");
    await insertName("duplicate");
  }), (error) => isUniqueViolation(error) || assert.fail(error));

  const insertedRows = [];
  await runTransaction(async (insertName) => {
    const insertRow = async (name) => insertedRows.push({ id: Number(await insertName(name)), name });
    await insertRow("first");
    assert.ok((await fetch(`${url}/wipe-leader`, { method: "POST" })).ok); // The transaction resumes on the next leader.
    await insertRow("second");
  });
  const formatRows = (rows) => rows.map(({ id, name }) => `${id} ${name}`).sort();
  assert.deepEqual(formatRows(await listRows()), formatRows([...initialRows, ...insertedRows]));
}
