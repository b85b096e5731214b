// Package hostile sets one tenant on a cell of real processes, and watches what
// becomes of another (P11). The hostile tenant, a process of its own, builds the
// largest of everything and floods every port of every server. The bystander is
// an ordinary client of another principal.
//
//	go test ./hostile                       # small enough for two cores
//	go test ./hostile -v -large             # at full size, with no pauses; it needs about 16 GiB
//	go test ./hostile -v -run Bursts -quiet # shipped settings, and no election; it needs an idle machine (make burst-test)
//	go test ./hostile -v -clear             # without TLS
//	go test ./hostile -v -program=FILE      # against another build of bastion
//	go test ./hostile -run '^$' -bench Bystander/all -benchtime 5x
//
// The benchmark reports the bystander's throughput alone and beside the hostile
// tenant. Without "/all" it also tries each flood by itself.
package hostile
