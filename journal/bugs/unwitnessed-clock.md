# unwitnessed-clock: a restore follows clocks that were wrong only while the archive was unreachable

Status: open

- **Finder:** the [simulation of the archive](../decisions/archive-simulation.md).
- **Symptom:** `restore --time` gives the state by the wrong times of those writes, without a warning.
- **Cause:** The archive receives the same entries as from right clocks. See [archive-periods](../decisions/archive-periods.md#what-no-design-can-notice).
- **Test:** `TestTimeUnderAClockThatOnlyAnOutageSawIsExactOrRefused` (internal/node/archiver), an expected failure.
