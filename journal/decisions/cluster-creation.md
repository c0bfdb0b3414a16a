# Creating a cluster, and what no node can detect

Status: current

## Problem

Every documented command line had `--bootstrap-expect`. After all hosts were reimaged at once, the nodes of a cluster
without an archive formed an empty one and served it. An application could run its migrations and issue invoice 1 again.
We had left that "by choice", on the wrong guess that a fix must break every existing deployment.

A node acts only on its command line, its files, its clock and its messages. After a total reimage these can all equal those
of a first start at the same time. So if a first start serves without any further input, a total reimage does too. The
further input must be absent from every image and from the command line.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A mandatory outside witness | Only the operator knows a place. The archive is this witness where one is set |
| A deadline on the command line, `--bootstrap-until` | Safety would depend on a reimaged host's clock, and a template renews the date |
| A format step on each disk | It ends up in the image or the provisioning script |
| `quorate init` in addition to `--bootstrap-expect` | Every script that starts a test cluster would hang |
| `quorate init` by default; the flag remains for disposable clusters | An existing deployment is protected only once it drops the flag. That is an upgrade step, and a node with the flag, data and no archive logs a warning |

The request lives in one process's memory for 1 s, and the call waits 2 s, so a failed `init` cannot take effect at a later
reimage. It only lets that process campaign. All other rules stay: every join address must answer and be empty, and
a log, a runtime directory or an archive can object.

A process without the flag sends another digest of its join list, which only a requested bootstrap accepts. One host without the
flag therefore protects the cluster, also against nodes of 0.3.0. No message format changed.

Five scripts and a test with real processes cover this. With the mutation `bootstrap-without-request`, the script
"every host reimaged" fails.

A standalone node still creates its database at once. By the argument above, it cannot both start without setup and
refuse after its only host was reimaged.

## What no design can detect

Each case names two executions that are equal for everyone who must decide. A promise requires service in the first, so
the second is served too.

**Old images on a rebooted majority.** Take images of A, B and C at time t, and cut D and E off. In execution 1, all five
lose power at t and start at u. In execution 2, A, B and C first acknowledge a write, and all five start at u from their
state of t. Disks, tmpfs, clocks and messages are equal from u on. Promise 1 covers any number of reboots, so execution 1 must
serve. Asking an operator would turn every power failure into an outage that lasts until a person acts, and that person's
only evidence is the knowledge of having restored the images. The limit is tight: a cold start hears every slot, so one
remaining copy of the write objects, and one remaining token makes its node mismatched.

An archive is outside the images, and reports the rollback. It cannot be a condition of the cold start: it lacks the last
writes, so it would not close the gap, and a store that lost power too would keep the cluster down.

**Snapshots with memory.** In execution 1, a majority is paused from t to u. In execution 2, it acknowledges a write and is
then reset to its memory and disks of t. Pauses must be safe and are unbounded, so a jump of the clock separates nothing.
Treating each jump as a reboot gives the previous case. Only a process that saw the lost acknowledgements can tell, and a leader
that did erases the follower's lineage. A hypervisor's generation counter would be an outside witness. We did not use it: we
cannot test it, and it does not cover a checkpoint of a container.

**A clone with memory that appends to the archive.** In execution 1, the hosts migrate live. In execution 2, they are
copied, and the originals have not yet sent their next request to the store. The copy's state and the store are equal in both, so
the copy's first append must be accepted; a conditional write or a lease accepts it too. The original and the clone
are symmetric, so nothing can prefer one. A design can only separate them once both have acted, and keep `restore` from
choosing, [as ours does](archive-ownership.md). The 10 s are not a lower bound: they follow from a listing every 5 s.

**`--discard-cluster`** needs no such argument. It is an operator's act, names one cluster, is refused while that cluster
still archives, and a node with it accepts no write before the restore.
