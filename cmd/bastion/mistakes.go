package main

// The flag library's errors name neither cause nor cure. These do.

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/bastion/internal/address"
)

func explainFlag(cmd *cobra.Command, err error) error {
	_, isMalformed := errors.AsType[*pflag.InvalidSyntaxError](err) // as is a value in PEM
	if unknown, ok := errors.AsType[*pflag.NotExistError](err); isMalformed || ok && unknown.GetSpecifiedShortnames() != "" {
		return usageError(cmd, err.Error()+"; put -- before an argument that begins with a dash")
	}
	if bad, ok := errors.AsType[*pflag.InvalidValueError](err); ok {
		return usageError(cmd, fmt.Sprintf("invalid argument %q for --%s: %v", bad.GetValue(), bad.GetFlag().Name, explainValue(bad.Unwrap())))
	}
	return usageError(cmd, err.Error())
}

func explainValue(err error) error {
	switch number, ok := errors.AsType[*strconv.NumError](err); {
	case !ok:
		return err
	case number.Func == "ParseBool":
		return errors.New("give true or false")
	case errors.Is(err, strconv.ErrRange):
		return errors.New("give a smaller number")
	}
	return errors.New("give a number in plain digits, with no sign or unit")
}

// readNoOctal keeps the flag library from taking 010 for eight.
func readNoOctal(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(f.Value.Type(), "u"), "int") {
			f.Value = decimal{f.Value}
		}
	})
}

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	digits := strings.ReplaceAll(strings.TrimPrefix(text, "+"), "_", "")
	if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
		text = strconv.FormatUint(n, 10)
	}
	return d.Value.Set(text)
}

// A listenAddress is a flag of the form HOST:PORT.
type listenAddress string

func (a *listenAddress) Set(text string) (err error) {
	if text != "" { // which is the default
		text, err = address.ParseListen(text)
	}
	*a = listenAddress(text)
	return err
}

func (a *listenAddress) String() string { return string(*a) }
func (*listenAddress) Type() string     { return "HOST:PORT" }

// A zoneName is a flag that names a zone.
type zoneName string

func (z *zoneName) Set(text string) error {
	zone, err := address.ParseZone(text)
	*z = zoneName(zone)
	return err
}

func (z *zoneName) String() string { return string(*z) }
func (*zoneName) Type() string     { return "NAME" }
