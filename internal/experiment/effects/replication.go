package main

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"

	"quorate/internal/filesystem"
	"quorate/internal/raft"
	"quorate/internal/raftlog"
)

// commitTracker computes the index that a majority has stored.
type commitTracker struct {
	changed       *sync.Cond
	storedIndexes [voterCount]raft.Index
}

func (c *commitTracker) recordStored(nodeIndex int, index raft.Index) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.storedIndexes[nodeIndex] = index
	c.changed.Broadcast()
}

// waitForCommit returns the commit index once it is at least index.
func (c *commitTracker) waitForCommit(index raft.Index) raft.Index {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		sorted := c.storedIndexes
		slices.Sort(sorted[:])
		if commitIndex := sorted[voterCount/2]; commitIndex >= index {
			return commitIndex
		}
		c.changed.Wait()
	}
}

// takeBatch returns first and the queued entries after it, up to lastIndex and about maxBytes.
func takeBatch(first raft.Entry, queue <-chan raft.Entry, lastIndex raft.Index, maxBytes int) []raft.Entry {
	batch := []raft.Entry{first}
	for size := len(first.Data); size < maxBytes && len(queue) > 0 && batch[len(batch)-1].Index < lastIndex; {
		entry := <-queue
		batch, size = append(batch, entry), size+len(entry.Data)
	}
	return batch
}

func openLog(parentDirectory string) (*raftlog.Log, error) {
	directory, err := os.MkdirTemp(parentDirectory, "log-")
	if err != nil {
		return nil, err
	}
	recovery, err := raftlog.Load(raftlog.Config{FileSystem: filesystem.OS{}, Directory: directory})
	if err != nil {
		return nil, err
	}
	log, err := recovery.Open(rand.Reader)
	if err != nil {
		return nil, err
	}
	return log, prepareSegments(log)
}

func prepareSegments(log *raftlog.Log) error {
	for {
		if hasMoreWork, err := log.Maintain(); !hasMoreWork {
			return err
		}
	}
}

func connectLoopback() (sender, receiver net.Conn, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if sender, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	receiver, err = listener.Accept()
	return sender, receiver, err
}

func appendFrames(frames []byte, entries []raft.Entry) []byte {
	for _, entry := range entries {
		frames = append(binary.AppendUvarint(frames, uint64(len(entry.Data))), entry.Data...)
	}
	return frames
}

// receiveEntries closes received when the sender closes the connection.
func receiveEntries(connection net.Conn, received chan<- raft.Entry) error {
	defer connection.Close()
	defer close(received)
	reader := bufio.NewReaderSize(connection, 256<<10)
	for index := raft.Index(1); ; index++ {
		size, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		received <- newEntry(index, data)
	}
}

func newEntry(index raft.Index, data []byte) raft.Entry {
	return raft.Entry{Index: index, Term: 1, Kind: raft.EntryCommand, Data: data}
}
