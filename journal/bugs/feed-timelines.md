# feed-timelines: a consumer continued from a change that the cluster had lost

Status: closed

- **Finder:** a model, by reading the rules for timelines, and then on real processes. No release has the bug.
- **Symptom:** The feed accepted a position of an abandoned history, so the consumer kept rows that the cluster lacks. It happened after `recover` or `region promote` in a cluster that was upgraded from 0.5.0, and after a rollback of every disk if the consumer was exactly one entry ahead of the images.
- **Cause:** A recovery began a timeline only if the view showed release 0.6.0, and an upgrade changes no view. A cold start began its timeline at its view, which follows the leader's no-op, so the lost change at the index of that no-op counted as shared.
- **Fix:** Every recovery begins a timeline. A timeline also stores the index of its leader's first entry, and positions are compared with that.
- **Rejected:** Moving the start index itself. A node applies the no-op before it knows the timeline, so its segment of the feed would count as abandoned after every power failure.
- **Test:** `TestRecoveryBeginsATimelineAtAnyInitialClusterVersion` and `TestFeedRefusesThePositionJustAfterARestoredImage`. Only `recover` was run on an upgraded cluster; a promotion calls the same function.
- **A false refusal:** A PostgreSQL subscriber whose stream outlasted a cold start of under a second got `position_lost` at its next connection, in 4 of 4 runs. Its slot still named the former timeline. Such a stream now ends with 57P03 before it sends a change of the new one (`TestSubscriberResumesAfterAColdStartDuringItsStream`).
- **Notes:** By reasoning, the second case remains if the first leader after such a rollback fails between its no-op and its view. That is part of [core-1](core-1.md).
