# A node is a set of components around shared subsystems

Status: current

## Problem

`Node` had 131 methods and one table of all peer methods. Each feature added fields to that one type, and any method could change any of them.

## Options

None of these changes the speed, so the choice rests on the code alone.

| Option | Verdict |
|---|---|
| More files for the same type | Already so, and it hid nothing |
| A package for each component, with interfaces for what it needs | Most components use the replicator, the state machine and the router, so each would repeat much the same interface. Chosen only for those with a small surface, such as `changefeed`, `health` and `advisory` |
| **One type for each component in the package, which embeds `subsystems`** | Each owns its state, registers its peer methods and runs its background tasks. `Node` had 51 methods after the split |

The compiler does not keep one component from reading another's fields. The names of the peer methods did not change, so release 0.5.0 can call them during an upgrade.
