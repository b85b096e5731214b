// Package security tries each attack of README.md on a cell of real
// processes, at every kind of port. Beside each attack is the same call made
// honestly, which must succeed, so that none fails for some other reason.
package security
