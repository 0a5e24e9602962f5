package main

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const variablePrefix = "STEMMA_"

// serviceVariable matches what Kubernetes sets in every pod for a service whose name begins with "stemma".
var serviceVariable = regexp.MustCompile(`_(SERVICE_(HOST|PORT.*)|PORT(_[0-9]+_(TCP|UDP).*)?)$`)

// trimVariables drops the spaces around the values of our variables. A file with Windows line
// endings leaves a carriage return there, and STEMMA_DIR would then name a new, empty directory.
func trimVariables() {
	for _, name := range ourVariables() {
		_ = os.Setenv(name, strings.TrimSpace(os.Getenv(name))) // it is set already, so its name is valid
	}
}

func ourVariables() (names []string) {
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(strings.ToUpper(name), variablePrefix) {
			names = append(names, name)
		}
	}
	return names
}

// checkVariables refuses a misspelling of one of a command's variables, whose default would otherwise apply
// unnoticed. Any other name that no command reads may be a script's own, so it only gets a warning.
func checkVariables(names []string, command *kong.Node, warnings io.Writer) error {
	own := variablesOf(command)
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(own, name) || serviceVariable.MatchString(name)
	})
	if len(names) == 0 {
		return nil
	}
	known := variablesOf(newParser(&commands{}).Model.Node)
	for _, name := range names {
		if slices.Contains(known, name) {
			continue // one file may hold the settings of several commands
		}
		if i := slices.IndexFunc(own, func(right string) bool { return misspells(name, right) }); i >= 0 {
			return fmt.Errorf("unknown variable %s: did you mean %s?", name, own[i])
		}
		fmt.Fprintf(warnings, "stemma: warning: ignoring the variable %s, which is no flag's; see \"stemma help %s\"\n",
			name, command.Path())
	}
	return nil
}

// variablesOf lists the variables that a command and those beneath it read.
func variablesOf(command *kong.Node) (names []string) {
	for _, group := range command.AllFlags(false) {
		for _, flag := range group {
			names = append(names, flag.Envs...)
		}
	}
	for _, child := range command.Children {
		names = append(names, variablesOf(child)...)
	}
	return names
}

// misspells reports whether two names differ only in case, a missing unit, or one
// slip: a letter that is added, dropped, changed or moved. Short names are too alike for that.
func misspells(name, right string) bool {
	const shortest = len(variablePrefix) + 5
	name = strings.ToUpper(name)
	if name == right || name+"_BYTES" == right {
		return true
	}
	stems := lessOneLetter(right)
	return len(name) >= shortest && slices.ContainsFunc(lessOneLetter(name), func(stem string) bool {
		return slices.Contains(stems, stem)
	})
}

// lessOneLetter returns name, and name without each of its letters in turn.
func lessOneLetter(name string) []string {
	stems := []string{name}
	for i := range len(name) {
		stems = append(stems, name[:i]+name[i+1:])
	}
	return stems
}
