package command_test

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/protocol/pgwire/command"
)

var replicationCommands = map[string]string{
	"SELECT 1":                       "<nil> <nil>",
	" identify_system ;":             "&{IDENTIFY_SYSTEM   0 map[]} <nil>",
	`DROP_REPLICATION_SLOT "a" WAIT`: "&{DROP_REPLICATION_SLOT a  0 map[]} <nil>",
	`CREATE_REPLICATION_SLOT A LOGICAL pgoutput USE_SNAPSHOT`:                               "a pgoutput 0 map[snapshot:use]} <nil>",
	`CREATE_REPLICATION_SLOT "a" LOGICAL "pgoutput" (SNAPSHOT 'nothing', FAILOVER)`:         "a pgoutput 0 map[failover:true snapshot:nothing]} <nil>",
	`START_REPLICATION SLOT "a" LOGICAL 1/A (publication_names '"it''s",b', "binary" 'on')`: `a  4294967306 map[binary:on publication_names:"it's",b]} <nil>`,
	`CREATE_REPLICATION_SLOT a TEMPORARY LOGICAL pgoutput`:                                  "temporary replication slot is not supported",
	`START_REPLICATION 0/0`:                    "physical replication is not supported",
	`BASE_BACKUP`:                              "BASE_BACKUP is not supported",
	`START_REPLICATION SLOT a LOGICAL x`:       "syntax error",
	`START_REPLICATION SLOT a LOGICAL 0/0 (`:   "syntax error",
	`DROP_REPLICATION_SLOT "a`:                 "syntax error",
	`IDENTIFY_SYSTEM; DROP_REPLICATION_SLOT a`: "syntax error",
}

func TestParseReplication(t *testing.T) {
	for text, expected := range replicationCommands {
		if actual := fmt.Sprint(command.ParseReplication(text)); !strings.Contains(actual, expected) {
			t.Errorf("ParseReplication(%q) = %s, expected %s", text, actual, expected)
		}
	}
}

func FuzzParseReplication(f *testing.F) {
	for text := range replicationCommands {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := command.ParseReplication(text)
		if parsed == nil {
			return
		} else if err != nil || (parsed.SlotName == "") != (parsed.Verb == command.IdentifySystem) {
			t.Fatalf("ParseReplication(%q) = %+v with error %v", text, parsed, err)
		}
		if names, err := parsed.ListPublicationNames(); (err == nil) != (len(names) > 0) {
			t.Fatalf("publications of %q = %q with error %v", text, names, err)
		}
	})
}
