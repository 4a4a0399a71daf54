# Builds each system's archive on that system, and tests it there, beside the portable one.
name: Platforms

on:
  push:
    branches: [main]
    tags: ["v*"]
  pull_request:
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: platforms-${{ github.ref }}
  cancel-in-progress: true

defaults:
  run:
    shell: bash

jobs:
  python:
    runs-on: ubuntu-24.04
    container: debian:12
    timeout-minutes: 20
    steps:
      - uses: actions/checkout@v5
      - run: apt-get update && xargs apt-get install -y --no-install-recommends <interpreter/build/packages.txt
      - run: scripts/build-python --only-compile
      - uses: actions/upload-artifact@v4
        with:
          name: python
          path: target/python

  c-libraries:
    runs-on: ubuntu-24.04
    container: debian:12
    timeout-minutes: 20
    steps:
      - uses: actions/checkout@v5
      - run: apt-get update && xargs apt-get install -y --no-install-recommends <wasm/build/packages.txt
      - uses: actions/setup-java@v5
        with:
          distribution: temurin
          java-version: 25
      - run: scripts/build-c --only-compile
      - uses: actions/upload-artifact@v4
        with:
          name: c-libraries
          path: target/c-libraries

  portable:
    needs: [python, c-libraries]
    runs-on: ubuntu-24.04
    timeout-minutes: 20
    steps:
      - uses: actions/checkout@v5
      - uses: actions/setup-java@v5
        with:
          distribution: temurin
          java-version: 25
          cache: maven
      - uses: actions/download-artifact@v5
        with:
          name: python
          path: target/python
      - uses: actions/download-artifact@v5
        with:
          name: c-libraries
          path: target/c-libraries
      - run: scripts/build-release portable
      - uses: actions/upload-artifact@v4
        with:
          name: portable
          path: target/release/quarry-*

  native:
    needs: portable
    strategy:
      fail-fast: false
      matrix:
        include:
          - { runner: ubuntu-24.04, jdk: temurin }
          - { runner: ubuntu-24.04-arm, jdk: temurin }
          - { runner: macos-15-intel, jdk: temurin }
          - { runner: macos-15, jdk: temurin }
          - { runner: windows-2025, jdk: temurin }
          - { runner: windows-11-arm, jdk: microsoft }
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 45
    steps:
      - uses: actions/checkout@v5
      - uses: actions/setup-java@v5
        with:
          distribution: ${{ matrix.jdk }}
          java-version: 25
          cache: maven
      - uses: actions/download-artifact@v5
        with:
          name: python
          path: target/python
      - uses: actions/download-artifact@v5
        with:
          name: c-libraries
          path: target/c-libraries
      - run: scripts/build-release
      - run: scripts/test-archive target/release/quarry-*
      - uses: actions/download-artifact@v5
        with:
          name: portable
          path: target/portable
      - run: scripts/test-archive target/portable/quarry-*
      - name: Tests of what differs between systems
        run: >-
          scripts/mvn test -pl peer -am -Dsurefire.failIfNoSpecifiedTests=false
          -Dtest='ConfinementTest,SelfTestTest,NativeLibrariesTest,PayloadFilesTest#*ItsReader*'
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.runner }}
          path: target/release/quarry-*
