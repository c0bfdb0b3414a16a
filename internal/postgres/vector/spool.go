package vector

import (
	"cmp"
	"slices"
)

const (
	partitionBits  = 6
	partitionCount = 1 << partitionBits
	// maxLevel is the deepest division of a partition. Level 0 uses the highest bits of the hash.
	maxLevel, unpartitioned = 3, -1
	maxRunBytes             = 1 << 20
	// fileBlockBytes aligns the accesses to a File.
	fileBlockBytes = 4096
	// runOverheadBytes is the memory of a run without its rows.
	runOverheadBytes = 384
)

func selectPartition(hash uint64, level int) uint8 {
	return uint8(hash << (partitionBits * level) >> (64 - partitionBits))
}

// run is a sequence of rows of one task, ordered by partition. It is in either data or file.
type run struct {
	task, rowCount int
	data           []byte
	file           File
	fileOffset     int64
	// offsets has the start of each partition, and the end of the last.
	offsets [partitionCount + 1]uint32
}

// spool stores rows in memory, or else in temporary files. Workers write to it at once, and after finish read from it at once.
type spool struct {
	execution *Execution
	columns   []*Column
	level     int
	// writers is indexed by worker.
	writers []spoolWriter

	// finish sets the remaining fields. runs is in the order of the tasks.
	runs                  []*run
	rowCounts, byteCounts [partitionCount]int
	rowCount              int
	hasSpilled            bool
}

// spoolWriter collects the rows of a run.
type spoolWriter struct {
	task       int
	data       []byte
	offsets    []uint32
	partitions []uint8
	// outgoing holds a run on its way to file.
	outgoing []byte
	memory   reservation

	file      File
	fileBytes int64
	runs      []*run
	rowCounts [partitionCount]int
}

func (x *Execution) newSpool(columns []*Column, level int) *spool {
	return &spool{execution: x, columns: columns, level: level, writers: make([]spoolWriter, len(x.workers))}
}

func (s *spool) getWriter(w *worker) *spoolWriter {
	writer := &s.writers[w.index]
	if writer.task != w.task || len(writer.data) >= min(maxRunBytes, s.execution.partitionBytes/16) {
		s.flush(writer)
		writer.task = w.task
	}
	return writer
}

// writeRows adds the rows of b with the fields vectors. hashes is nil if s is unpartitioned.
func (s *spool) writeRows(b *batch, vectors []*vector, hashes []uint64) {
	writer := s.getWriter(b.worker)
	writer.data, writer.offsets = appendRows(b.arena, writer.data, writer.offsets, b.rowCount, vectors, hashes)
	writer.partitions = grow(b.memory, writer.partitions, len(hashes))
	for _, hash := range hashes {
		writer.partitions = append(writer.partitions, selectPartition(hash, s.level))
	}
	s.chargeWriter(writer)
}

// copyRows adds the rows of source, each to the result of choosePartition.
func (s *spool) copyRows(w *worker, source *rowSource, choosePartition func(reference rowReference) uint8) {
	writer := s.getWriter(w)
	writer.offsets, writer.partitions = grow(w.memory, writer.offsets, len(source.references)+1), grow(w.memory, writer.partitions, len(source.references))
	for _, reference := range source.references {
		row := source.getRow(reference)
		writer.offsets, writer.partitions = append(writer.offsets, uint32(len(writer.data))), append(writer.partitions, choosePartition(reference))
		writer.data = append(grow(w.memory, writer.data, getRowSize(row)), row[:getRowSize(row)]...)
	}
	s.chargeWriter(writer)
}

func (s *spool) chargeWriter(writer *spoolWriter) {
	writer.memory.resize(&s.execution.memory, cap(writer.data)+cap(writer.outgoing)+5*cap(writer.offsets)+runOverheadBytes*len(writer.runs))
}

func (s *spool) flush(writer *spoolWriter) {
	size := len(writer.data)
	if size == 0 {
		return
	}
	added := &run{task: writer.task, rowCount: len(writer.offsets)}
	if m := &s.execution.memory; m.tryReserve(roundBufferSize(size)) {
		added.data = allocate[byte](m, size)
		writer.arrangeRows(added, added.data)
	} else {
		if writer.file == nil {
			writer.file = s.execution.createFile()
		}
		writer.outgoing = grow(m, writer.outgoing[:0], alignUp(size))[:alignUp(size)]
		writer.arrangeRows(added, writer.outgoing)
		_, err := writer.file.WriteAt(writer.outgoing, writer.fileBytes)
		requireSuccess(err)
		added.file, added.fileOffset = writer.file, writer.fileBytes
		writer.fileBytes += int64(len(writer.outgoing))
		s.execution.SpilledBytes.Add(int64(size))
	}
	writer.runs = append(writer.runs, added)
	writer.data, writer.offsets, writer.partitions = writer.data[:0], writer.offsets[:0], writer.partitions[:0]
}

func alignUp(byteCount int) int {
	return (byteCount + fileBlockBytes - 1) / fileBlockBytes * fileBlockBytes
}

// arrangeRows copies the collected rows to destination in the order of their partitions.
func (writer *spoolWriter) arrangeRows(added *run, destination []byte) {
	if len(writer.partitions) == 0 {
		writer.rowCounts[0] += len(writer.offsets)
		for partition := range partitionCount {
			added.offsets[partition+1] = uint32(len(writer.data))
		}
		copy(destination, writer.data)
		return
	}
	offsets := append(writer.offsets, uint32(len(writer.data)))
	for row, partition := range writer.partitions {
		added.offsets[partition+1] += offsets[row+1] - offsets[row]
		writer.rowCounts[partition]++
	}
	for partition := range partitionCount {
		added.offsets[partition+1] += added.offsets[partition]
	}
	ends := added.offsets
	for row, partition := range writer.partitions {
		ends[partition] += uint32(copy(destination[ends[partition]:], writer.data[offsets[row]:offsets[row+1]]))
	}
}

// finish follows the last write.
func (s *spool) finish() {
	for index := range s.writers {
		writer := &s.writers[index]
		s.flush(writer)
		for _, content := range [][]byte{writer.data, writer.partitions, writer.outgoing} {
			free(&s.execution.memory, content)
		}
		free(&s.execution.memory, writer.offsets)
		writer.data, writer.offsets, writer.partitions, writer.outgoing = nil, nil, nil, nil
		s.chargeWriter(writer)
		s.runs, s.hasSpilled = append(s.runs, writer.runs...), s.hasSpilled || writer.file != nil
		for partition, rowCount := range writer.rowCounts {
			s.rowCounts[partition] += rowCount
			s.rowCount += rowCount
		}
	}
	slices.SortStableFunc(s.runs, func(left, right *run) int { return cmp.Compare(left.task, right.task) })
	for _, r := range s.runs {
		for partition := range partitionCount {
			s.byteCounts[partition] += int(r.offsets[partition+1] - r.offsets[partition])
		}
	}
}

// release follows the last read.
func (s *spool) release() {
	for _, r := range s.runs {
		s.releaseRun(r)
	}
	for index := range s.writers {
		writer := &s.writers[index]
		if writer.memory.resize(&s.execution.memory, 0); writer.file != nil {
			writer.file.Reset()
		}
	}
	s.runs, s.writers = nil, nil
}

func (s *spool) releaseRun(r *run) {
	s.execution.memory.release(roundBufferSize(len(r.data)))
	free(&s.execution.memory, r.data)
	r.data = nil
}

// readPartition returns the rows of partition in r. It reads a file into the arena of w.
func (r *run) readPartition(w *worker, partition int) []byte {
	start, end := int(r.offsets[partition]), int(r.offsets[partition+1])
	switch {
	case start == end:
		return nil
	case r.file == nil:
		return r.data[start:end]
	}
	skippedBytes := start / fileBlockBytes * fileBlockBytes
	buffer := w.bytes.allocate(alignUp(end) - skippedBytes)
	_, err := r.file.ReadAt(buffer, r.fileOffset+int64(skippedBytes))
	requireSuccess(err)
	return buffer[start-skippedBytes : end-skippedBytes]
}

// scanRows passes the rows of partition in runs to visit, about a batch at a time.
func (s *spool) scanRows(w *worker, runs []*run, partition int, visit func(source *rowSource)) {
	source, mark, byteCount := &rowSource{}, w.getMark(), 0
	if last := len(w.spareSources) - 1; last >= 0 {
		source, w.spareSources = w.spareSources[last], w.spareSources[:last]
	}
	source.columns = s.columns
	for index, r := range runs {
		if block := r.readPartition(w, partition); block != nil {
			source.addBlock(block)
			byteCount += len(block) + int(convertBool(r.file != nil))*fileBlockBytes
		}
		if byteCount > 0 && (len(source.references) >= targetRowCount || byteCount >= targetBatchBytes || index == len(runs)-1) {
			visit(source)
			source.blocks, source.references, byteCount = source.blocks[:0], source.references[:0], 0
			w.release(mark)
		}
	}
	w.spareSources = append(w.spareSources, source)
}

// scanBatches is scanRows for a consumer.
func (s *spool) scanBatches(w *worker, runs []*run, partition int, consume consumer) {
	s.scanRows(w, runs, partition, func(source *rowSource) { source.emitRows(w, func(b *batch, _ int) { consume(b) }) })
}

// emitAll passes the rows of an unpartitioned spool to consume, in parallel.
func (s *spool) emitAll(consume consumer) {
	s.execution.runTasks(len(s.runs), func(w *worker, index int) { s.scanBatches(w, s.runs[index:index+1], 0, consume) })
}

// loadPartition passes all rows of partition to visit, in memory. It charges extraRowBytes for each row meanwhile.
func (s *spool) loadPartition(w *worker, partition, extraRowBytes int, visit func(source *rowSource)) {
	fileBytes := 0
	for _, r := range s.runs {
		if r.file != nil {
			fileBytes += int(r.offsets[partition+1] - r.offsets[partition])
		}
	}
	byteCount := fileBytes + s.rowCounts[partition]*(8+extraRowBytes)
	w.memory.reserve(byteCount)
	copies, mark := allocate[byte](w.memory, fileBytes)[:0], w.getMark()
	source := &rowSource{columns: s.columns, references: allocate[rowReference](w.memory, s.rowCounts[partition])[:0]}
	for _, r := range s.runs {
		block := r.readPartition(w, partition)
		if r.file != nil {
			copies = append(copies, block...)
			block = copies[len(copies)-len(block):]
			w.release(mark)
		}
		if len(block) > 0 {
			source.addBlock(block)
			w.checkProgress()
		}
	}
	visit(source)
	free(w.memory, copies)
	free(w.memory, source.references)
	w.memory.release(byteCount)
}

// isTooLarge reports whether a division of partition is needed, if a worker needs extraRowBytes for each of its rows.
func (s *spool) isTooLarge(partition, extraRowBytes int) bool {
	return s.level < maxLevel && s.rowCounts[partition] > 1 && s.byteCounts[partition]+s.rowCounts[partition]*extraRowBytes > s.execution.partitionBytes
}

// dividePartition copies the rows of partition to a spool of the next level. choosePartition is nil for a division by hash.
func (s *spool) dividePartition(w *worker, partition int, choosePartition func(*rowSource, rowReference) uint8) *spool {
	divided := s.execution.newSpool(s.columns, s.level+1)
	if choosePartition == nil {
		choosePartition = func(source *rowSource, reference rowReference) uint8 {
			return selectPartition(getRowHash(source.getRow(reference)), divided.level)
		}
	}
	s.scanRows(w, s.runs, partition, func(source *rowSource) {
		divided.copyRows(w, source, func(reference rowReference) uint8 { return choosePartition(source, reference) })
		w.checkProgress()
	})
	divided.finish()
	return divided
}

// hasOneHash reports whether a division of s by hash has had no effect.
func (s *spool) hasOneHash() bool { return slices.Contains(s.rowCounts[:], s.rowCount) }

// forEachPartition calls visit in parallel for the partitions that have rows, after it has divided the large ones by
// hash. It then releases s.
func (s *spool) forEachPartition(extraRowBytes int, visit func(w *worker, part *spool, partition int)) {
	var visitPartition func(w *worker, part *spool, partition int)
	visitPartition = func(w *worker, part *spool, partition int) {
		switch {
		case part.rowCounts[partition] == 0:
		case !part.isTooLarge(partition, extraRowBytes) || part.hasOneHash():
			visit(w, part, partition)
		default:
			divided := part.dividePartition(w, partition, nil)
			for next := range partitionCount {
				visitPartition(w, divided, next)
			}
			divided.release()
		}
	}
	s.execution.runTasks(partitionCount, func(w *worker, partition int) { visitPartition(w, s, partition) })
	s.release()
}

// spoolInput runs input, and stores its columns partitioned by the hash of keys.
func (x *Execution) spoolInput(input Operator, r request, keys []*Column) *spool {
	r.columns = addColumns(keys, r.columns...)
	s := x.newSpool(r.columns, 0)
	input.run(x, r, func(b *batch) { s.writeRows(b, b.getColumns(s.columns), b.hashKeys(keys)) })
	s.finish()
	return s
}
