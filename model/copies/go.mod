module github.com/tallowmere/bastion/model/copies

go 1.26.0
