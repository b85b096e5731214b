#!/usr/bin/env bash
# Builds the library into the directory given, with a JDK alone: its jar, sources and Javadoc, and its POM.
set -euo pipefail
out=$(cd "$1" && pwd)
cd "$(dirname "$0")"
name=bastion-client-$(sed -n 's,^  <version>\(.*\)</version>$,\1,p' pom.xml)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

sources=(src/main/java/module-info.java src/main/java/io/github/tallowmere/bastion/*.java)
lint=-Xdoclint:all,-missing # which would require a @param and a @return that repeat each comment
javac -J-XX:TieredStopAtLevel=1 --release 17 -encoding UTF-8 -g -Xlint:all $lint -Werror -d "$work/classes" "${sources[@]}"
jar --create --file "$out/$name.jar" -C "$work/classes" .
javadoc -J-XX:TieredStopAtLevel=1 --release 17 -encoding UTF-8 -quiet -notimestamp $lint -Werror -d "$work/javadoc" "${sources[@]}"
jar --create --file "$out/$name-javadoc.jar" -C "$work/javadoc" .
jar --create --file "$out/$name-sources.jar" -C src/main/java .
cp pom.xml "$out/$name.pom"
