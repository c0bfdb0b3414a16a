# history-6: idle connections kept a small node's memory

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** After 40 concurrent transactions, a node with 384 MiB kept refusing requests.
- **Cause:** 32 idle connections of up to 2 MiB were never closed, which exceeds that budget.
- **Fix:** A connection is closed at its release while memory is scarce, and the number that stay open indefinitely is one for each 32 MiB of the budget.
- **Test:** `TestIdleConnectionsDoNotKeepMemoryScarce` (internal/sql/sqltest).
- **Cost:** While over half of the budget is in use, each transaction opens a connection.
- **Notes:** The readers' count already follows the budget. The writer's session was not changed.
