# clients6-2

Status: closed

- Finder: a model tester (clients), against the fix of [drivers-1](drivers-1.md).
- Symptom: A `DELETE` that was typed during a slow statement ran after Ctrl-C had canceled that statement. 0.4.0 discarded it.
- Cause: The shell read the terminal into a pipe all the time, so the terminal had nothing left to flush.
- Fix: After Ctrl-C the shell discards its unread input. The editor receives one line for each read, so this includes lines that were pasted together with the canceled statement.
- Test: `TestInterruptDiscardsEarlierInput`.
- Cost: Input that arrives before the cancellation has ended is discarded too.
