module github.com/tallowmere/bastion/lab

go 1.26.0

require github.com/tallowmere/bastion v0.0.0

replace github.com/tallowmere/bastion => ../
