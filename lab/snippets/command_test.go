package snippets

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// unknown stands for a part of a word that only running the script would tell.
const unknown = "\x00"

// commandsOf returns the words of each simple command in a script.
func commandsOf(script string) (commands [][]string, err error) {
	tree, err := syntax.NewParser().Parse(strings.NewReader(script), "")
	if err != nil {
		return nil, err
	}
	for node := range syntax.Preorder(tree) {
		if call, ok := node.(*syntax.CallExpr); ok && len(call.Args) > 0 {
			var words []string
			for _, word := range call.Args {
				words = append(words, literal(word.Parts))
			}
			commands = append(commands, words)
		}
	}
	return commands, nil
}

func literal(parts []syntax.WordPart) (text string) {
	for _, part := range parts {
		switch part := part.(type) {
		case *syntax.Lit:
			text += part.Value
		case *syntax.SglQuoted:
			text += part.Value
		case *syntax.DblQuoted:
			text += literal(part.Parts)
		default:
			text += unknown
		}
	}
	return text
}

// checkCommands sees that make and our programs would accept what a script asks of them.
func checkCommands(script string) error {
	commands, err := commandsOf(script)
	for _, words := range commands {
		if words[0] == "sudo" && len(words) > 1 {
			words = words[1:]
		}
		switch program := filepath.Base(words[0]); program {
		case "make":
			_, failure := output(repository, "make", append(words[1:], "--dry-run")...)
			err = errors.Join(err, failure)
		case "bastion", "bastion-lab":
			err = errors.Join(err, checkUsage(program, words[1:]))
		}
	}
	return err
}

// checkUsage adds --help, which a command answers only once its flags have parsed.
func checkUsage(program string, args []string) error {
	if dashes := slices.Index(args, "--"); dashes >= 0 {
		args = args[:dashes]
	}
	known, flags := withoutUnknowns(args)
	help, err := output(repository, filepath.Join(bin, program), append(known, "--help")...)
	if err != nil {
		return err
	}
	for _, flag := range flags {
		if !strings.Contains(help, " "+flag+" ") && !strings.Contains(help, " "+flag+", ") {
			return fmt.Errorf("%s %q: there is no flag %s", program, args, flag)
		}
	}
	if len(known) > 1 && !strings.HasPrefix(known[1], "-") && strings.Contains(help, program+" "+known[0]+" [command]") {
		return fmt.Errorf("%s %s has no command %q", program, known[0], known[1])
	}
	for _, arg := range known {
		if _, err := os.Stat(filepath.Join(repository, arg)); err != nil && strings.HasPrefix(arg, "lab/") {
			return err
		}
	}
	return nil
}

// withoutUnknowns takes out the words that are unknown, and the flags whose values they are.
func withoutUnknowns(args []string) (known, flags []string) {
	for i, arg := range args {
		flag, _, joined := strings.Cut(arg, "=")
		takesNext := !joined && i+1 < len(args) && strings.Contains(args[i+1], unknown)
		switch isUnknown := strings.Contains(arg, unknown); {
		case strings.HasPrefix(arg, "-") && (isUnknown || takesNext):
			flags = append(flags, flag)
		case !isUnknown:
			known = append(known, arg)
		}
	}
	return known, flags
}

func output(dir, program string, args ...string) (string, error) {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %q: %w: %s", filepath.Base(program), args, err, out)
	}
	return string(out), nil
}
