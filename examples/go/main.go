// Checks lane 0 of a running local cluster with golang.org/x/mod/sumdb, and none of Tallyway's code.
// The arguments are trust.json and the slot of a decision.
package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	quorum      = 4
	windowSlots = 1 << 20
	voidLeaf    = "\x00"
	attempts    = 300
)

type trust struct {
	Nodes []struct {
		Role, Party, URL string
		Key              []byte
	}
}

type proof struct {
	Status, Checkpoint string
	Leaf               []byte
	Void               bool
	Path               []tlog.Hash
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: main.go TRUST_FILE SLOT")
	}
	var deployment trust
	check(json.Unmarshal(must(os.ReadFile(os.Args[1])), &deployment))
	slot := must(strconv.ParseInt(os.Args[2], 10, 64))

	urls := map[string]string{}
	var parties []note.Verifier
	for _, node := range deployment.Nodes {
		urls[node.Role] = node.URL
		if node.Role == "board" {
			key := must(note.NewEd25519VerifierKey(node.Party, node.Key))
			parties = append(parties, must(note.NewVerifier(key)))
		}
	}
	board := note.VerifierList(parties...)

	older := checkSlot(urls["log"], board, slot, false)
	fmt.Println("inclusion: slot", slot, "is a decision")
	last := slot | (windowSlots - 1)
	checkSlot(urls["watch"], board, last, true)
	fmt.Println("void: slot", last, "is unused")

	var newer tlog.Tree
	await("a later checkpoint", func() bool {
		var status struct{ Lanes []struct{ Checkpoint string } }
		if !read(must(http.Get(urls["board"]+"/v1/status")), &status) {
			return false
		}
		newer = open(status.Lanes[0].Checkpoint, board)
		return newer.N > older.N
	})
	fmt.Println("checkpoint: the board has signed", newer.N, "slots")

	var consistency proof
	await("a consistency proof", func() bool {
		url := fmt.Sprintf("%s/v1/consistency?lane=0&from=%d&to=%d", urls["watch"], older.N, newer.N)
		return read(must(http.Get(url)), &consistency)
	})
	check(tlog.CheckTree(consistency.Path, newer.N, newer.Hash, older.N, older.Hash))
	fmt.Println("consistency:", newer.N, "extends", older.N)
}

// checkSlot proves that a slot holds a void or a decision, and returns the tree that it is in.
func checkSlot(server string, board note.Verifiers, slot int64, void bool) tlog.Tree {
	var reply struct{ Results []proof }
	await("the seal", func() bool {
		request := strings.NewReader(fmt.Sprintf(`{"slots": [{"lane": 0, "slot": %d}]}`, slot))
		return read(must(http.Post(server+"/v1/proofs", "application/json", request)), &reply) &&
			reply.Results[0].Status == "sealed"
	})
	sealed := reply.Results[0]
	tree := open(sealed.Checkpoint, board)
	check(tlog.CheckRecord(sealed.Path, tree.N, tree.Hash, slot, tlog.RecordHash(sealed.Leaf)))
	if (string(sealed.Leaf) == voidLeaf) != void {
		log.Fatalf("slot %d holds the leaf %q", slot, base64.StdEncoding.EncodeToString(sealed.Leaf))
	}
	return tree
}

// open returns a checkpoint's tree, once a quorum of the board is shown to have signed it.
func open(checkpoint string, board note.Verifiers) tlog.Tree {
	signed := must(note.Open([]byte(checkpoint), board))
	if len(signed.Sigs) < quorum {
		log.Fatalf("only %d parties signed the checkpoint", len(signed.Sigs))
	}
	lines := strings.Split(signed.Text, "\n")
	return tlog.Tree{N: must(strconv.ParseInt(lines[1], 10, 64)), Hash: must(tlog.ParseHash(lines[2]))}
}

func read(reply *http.Response, into any) bool {
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return false
	}
	check(json.NewDecoder(reply.Body).Decode(into))
	return true
}

func await(what string, happened func() bool) {
	for i := 0; !happened(); i++ {
		if i == attempts {
			log.Fatal("gave up waiting for ", what)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
