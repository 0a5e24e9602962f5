// Command wire prints what the source in a directory sends and stores: its methods, their types, and the errors that
// callers match. Each release's is kept in testdata, and the test compares the present source with it.
//
//	go run ./internal/lab/wire . >internal/lab/wire/testdata/v8.json
package main

import (
	"encoding/json"
	"log"
	"os"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: wire DIRECTORY")
	}
	s, err := describe(os.Args[1])
	if err == nil {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "\t")
		err = out.Encode(s)
	}
	if err != nil {
		log.Fatal(err)
	}
}
