version: v2
inputs:
  - directory: proto
    exclude_paths: [proto/gateway.proto] # see buf.gateway.yaml
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: internal/pb
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: internal/pb
    opt: paths=source_relative,features=marshal+unmarshal+size
