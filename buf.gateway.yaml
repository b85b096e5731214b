# The gateway's service has a package of its own, so that the Go client does without net/http.
version: v2
inputs:
  - directory: proto
    paths: [proto/gateway.proto]
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: internal/front/gateway/api
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-connect-go]
    out: internal/front/gateway/api
    opt: paths=source_relative,package_suffix=,simple
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: internal/front/gateway/api
    opt: paths=source_relative,features=marshal+size
