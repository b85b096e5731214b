// Package crash makes the death of a server quicker for the others to notice.
package crash
