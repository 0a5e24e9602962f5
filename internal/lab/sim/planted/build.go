package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// plant returns the changed text of each file, by its path under root.
func (b bug) plant(root string) (map[string]string, error) {
	texts := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(root, "internal", e.file)
		if texts[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			texts[path] = string(text)
		}
		if n := strings.Count(texts[path], e.from); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: bring its list in internal/lab/sim/planted up to date", e.file, e.from, n)
		}
		texts[path] = strings.Replace(texts[path], e.from, e.to, 1)
	}
	return texts, nil
}

// build compiles one package's tests, or with -processes the server, with texts in place of the files that
// they are keyed by. It returns the program's path, in a new directory under work.
func build(ctx context.Context, work, tested string, texts map[string]string) (string, error) {
	dir, err := os.MkdirTemp(work, "")
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range texts {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	overlay, tests := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim.test")
	encoded, encodeErr := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, encodeErr, os.WriteFile(overlay, encoded, 0o600)); err != nil {
		return "", err
	}
	args := []string{"test", "-c", "-vet=off", "-overlay", overlay, "-o", tests, "./internal/" + tested}
	if *onProcesses {
		args = []string{"build", "-buildvcs=false", "-overlay", overlay, "-o", tests, "./cmd/stemma"}
	}
	if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("does not build: %w\n%s", err, out)
	}
	return tests, nil
}
