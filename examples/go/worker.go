// A worker that pays for each trip once. A job is a trip's stops, with commas between them.
package main

import (
	"errors"
	"fmt"
	"log"
	"strings"
	"syscall"
)

const centsForALeg = 250

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	trips := must(must(Attach("queue-0")).Call(OpenQueue, nil, "trips")).Opened
	ledger := must(Attach("ledger-0"))
	for { // No retries, no request IDs, no recovery code.
		UpgradePoint()
		job := must(trips.Call(TakeWait, nil))
		id, deliveries, stops := job.Numbers[0], job.Numbers[1], job.Strings[0]
		taken := []int64{id, 0, deliveries}

		cents := int64(strings.Count(stops, ",")) * centsForALeg
		memo := fmt.Sprint("trip ", id)
		paid, err := ledger.Call(Transfer, []int64{cents}, "customer", "carrier", memo)
		if errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EINVAL) {
			must(trips.Call(SetAside, taken, err.Error()))
			continue
		}
		must(trips.Call(Ack, taken, fmt.Sprint("entry ", must(paid, err).Numbers[0])))
	}
}
