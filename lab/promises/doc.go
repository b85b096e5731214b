// Package promises checks Bastion from the outside. Its tests were written from
// the promises, the documents and the public client alone; they run the real
// bastion program and, but for one that speaks frames to a proxy and one that builds
// a later release, share no code with it or with the rest of the lab.
//
// They need Linux, where every 127.x.y.z is a loopback address. README.md lists
// each promise beside the test that holds it.
package promises
