# A malformed request of an operator crashed a replica

## How it showed

An independent review sent mutated bytes to every port. In a cell without TLS, two of three replicas died within a minute, with a panic in package `prototext`.
In TLS it takes an administrator's certificate. Without TLS anybody may call as an administrator.

## Cause

A replica prints each request of an operator for its log. The generated decoders keep some malformed bytes, such as a field whose number is out of range,
as unknown fields, and the printer assumes that unknown fields are well formed. A search by type found no other place where a server prints a message that it has received.

## Fix

The replica first decodes the request again with the strict decoder, and answers `INVALID` if that fails (`replica.checkWellFormed`).

## Test

`TestAMalformedRequestOfAnOperatorIsRefused` in `internal/server/replica`.

## Cost

None.
