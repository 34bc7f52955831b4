name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 3 * * 1"

permissions:
  contents: read

jobs:
  stable:
    runs-on: ubuntu-latest
    timeout-minutes: 240
    container:
      image: rust:1.95-bookworm
      # The tests create network and mount namespaces.
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - uses: mamba-org/setup-micromamba@v2
      - run: git config --global --add safe.directory '*'
      - run: .ci/run
      - run: cargo xtask test-crates

  # The guard needs private symbols of std, and the facade compiles tokio's sources, so a new release can break either.
  upcoming:
    runs-on: ubuntu-latest
    timeout-minutes: 120
    continue-on-error: ${{ github.event_name == 'pull_request' }}
    strategy:
      fail-fast: false
      matrix:
        toolchain: [stable, beta]
    env:
      RUSTUP_TOOLCHAIN: ${{ matrix.toolchain }}
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile minimal
      - uses: taiki-e/install-action@nextest
      - run: cargo update tokio
      - run: cargo update --manifest-path crates/cargo-relaysim/tests/fixtures/dependencies/Cargo.toml
      - run: cargo xtask test
      - run: cargo xtask check-tokio-api
