#!/bin/bash
set -e
R=$PWD; cargo build -q -p cargo-relaysim; mkdir -p bin
b() { cd $R/$1; shift; $R/target/debug/cargo-relaysim relaysim run "$@" --test sim --seeds 0 --verify 0% --release --fresh --message-format json --output-directory $PWD/out 2>$R/build.log | sed -nE 's/.*"type":"verdict","test":"([a-z_]+)".*"build_id":"([0-9a-f]+)".*/\1 \2/p' | while read t id; do cp out/builds/$id $R/bin/$t; done; }
b examples/relay-chain &
b benchmarks/programs "$@" --features quic-chain/fast-crypto
wait; ls $R/bin
