package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"quorate/api"
)

func TestMemberCommandSucceedsOnlyIfTheLeaderConfirmsTheState(t *testing.T) {
	for _, arguments := range [][]string{{"remove", "n3", "--yes"}, {"readmit", "n2"}} {
		for _, changeStatus := range []int{http.StatusOK, http.StatusBadRequest} {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet {
					writer.WriteHeader(changeStatus)
				}
				_ = json.NewEncoder(writer).Encode(api.Members{RemovedNodeIDs: []string{"n3"}})
			}))
			t.Cleanup(server.Close)
			command := newRootCommand()
			command.SetOut(io.Discard)
			command.SetArgs(append(append([]string{"member"}, arguments...), "--url", server.URL))
			if err := command.ExecuteContext(t.Context()); (err == nil) != (changeStatus == http.StatusOK) {
				t.Errorf("member %v: error = %v after status %d for the change", arguments, err, changeStatus)
			}
		}
	}
}
