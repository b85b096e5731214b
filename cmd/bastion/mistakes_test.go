package main

import "testing"

func TestANumberWithLeadingZerosIsDecimal(t *testing.T) {
	for _, each := range [][2]string{{"put", "if-generation"}, {"backup", "up-to"}, {"restore", "incarnation"}, {"dev", "port"}} {
		for typed, want := range map[string]string{"010": "10", "0089": "89", "00": "0", "0": "0", "0x10": "16"} {
			cmd, _, _ := newRoot(&printer{}).Find(each[:1])
			err := cmd.ParseFlags([]string{"--" + each[1], typed})
			if got := cmd.Flags().Lookup(each[1]).Value.String(); err != nil || got != want {
				t.Errorf("%v read %s as %s: %v", each, typed, got, err)
			}
		}
	}
}

func TestNoNumberIsReadAsOctal(t *testing.T) {
	for _, typed := range []string{"0_10", "01_0", "+010"} {
		cmd, _, _ := newRoot(&printer{}).Find([]string{"dev"})
		err := cmd.ParseFlags([]string{"--port", typed})
		if got := cmd.Flags().Lookup("port").Value.String(); err != nil || got != "10" {
			t.Errorf("%s is read as %s: %v", typed, got, err)
		}
	}
}

func TestNoAddressPassesForAnErrorOrForAnother(t *testing.T) {
	for address, want := range map[string]string{"? x": `"? x"`, `"a\nb"`: `"\"a\\nb\""`, "a?b": "a?b"} {
		if got := asOneItem(address, "\n"); got != want {
			t.Errorf("%q is printed as %s", address, got)
		}
	}
}

func TestOneAddressIsNeverPrintedAsTwo(t *testing.T) {
	members := []string{"a:1", "b:1 c:1", "d:1\ne:1"}
	for oneLine, want := range map[bool]string{true: `a:1 "b:1 c:1" "d:1\ne:1"`, false: "a:1\nb:1 c:1\n" + `"d:1\ne:1"`} {
		if _, got := showMembers(members, oneLine); got != want+"\n" {
			t.Errorf("got %q", got)
		}
	}
}

func TestSpacesRoundACellsNameMeanNothing(t *testing.T) {
	if spaced, plain := meaning("cell", "prod @ a:1"), meaning("cell", "prod@a:1"); spaced != plain {
		t.Errorf("%q is at odds with %q", spaced, plain)
	}
}
