// See heartbeat.cc. Its workers also make garbage.
package main

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var rounds uint64

func work(words uint64) {
	heap := make([]uint64, words)
	recent := make([]*uint64, 1024)
	for x := uint64(88172645463325252); ; atomic.AddUint64(&rounds, 1) {
		for i := 0; i < 2000; i++ {
			x ^= x << 13
			x ^= x >> 7
			x ^= x << 17
		}
		kept := x
		heap[x%words], recent[x&1023] = x, &kept
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	mib, err := strconv.ParseUint(os.Args[1], 10, 32)
	check(err)
	workers, err := strconv.ParseUint(os.Args[2], 10, 32)
	check(err)
	for i := uint64(0); i < workers; i++ {
		go work(mib << 17 / workers)
	}
	journal, err := os.OpenFile("/perdure/journal/beats", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0600)
	check(err)
	for hash := uint64(0); ; {
		time.Sleep(20 * time.Millisecond)
		start := time.Now()
		_, err = journal.WriteString("beat\n")
		check(err)
		check(journal.Sync())
		took := time.Since(start)
		count := atomic.LoadUint64(&rounds)
		hash = (hash*31 + count) % 1_000_000_007
		fmt.Println(count, hash, took.Microseconds())
	}
}
