// Package teardown lets the kernel reset the sockets of a killed process before it frees the memory.
//
// Linux unmaps a dying process first and closes its files afterwards. Unmapping 2 GB of small pages
// takes about 200 ms, during which peers and clients see a leader that is silent but still connected.
// The unmapping falls to the last process that uses the address space, so a second process that only
// shares it, and outlives the first, takes that work off the failover path. See journal/teardown.md.
package teardown
