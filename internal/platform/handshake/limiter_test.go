package handshake

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOldestHandshakesRunInProportionToTheirShareOfTheConnections(t *testing.T) {
	const handshakeCount = 10
	for connectionCount, expected := range map[int][]int{10: {0, 1, 2, 3}, 20: {0, 1}, 1000: {0}} {
		synctest.Test(t, func(t *testing.T) {
			limiter, running := &Limiter{MaxCount: 4}, make(chan int, handshakeCount)
			var permits []*Permit
			for range handshakeCount {
				permits = append(permits, limiter.StartHandshake(connectionCount))
			}
			for index, permit := range slices.Backward(permits) {
				go func() {
					if permit.Acquire(time.After(time.Second)) {
						running <- index
					}
				}()
				synctest.Wait()
			}
			for range len(running) {
				permits[<-running].Release()
			}
			time.Sleep(2 * time.Second)
			var actual []int
			for len(running) > 0 {
				actual = append(actual, <-running)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Errorf("connectionCount %d: handshakes %v ran, expected %v", connectionCount, actual, expected)
			}
		})
	}
}
