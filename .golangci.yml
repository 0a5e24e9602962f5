version: "2"

run:
  build-tags: [integration, known]
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - godox
    - intrange
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - revive
    - testifylint
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        pure:
          files:
            - "**/internal/core/**"
            - "!**/rowstest/*.go"
            - "!$test"
          deny:
            - { pkg: os, desc: this package does no I/O }
            - { pkg: net, desc: this package does no I/O }
            - { pkg: math/rand, desc: this package is deterministic }
            - { pkg: crypto/rand, desc: this package is deterministic }
            - { pkg: github.com/corvane-telemetry/stemma/internal/api, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/control, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/launch, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/node, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/peer, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/storage, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/sys/disk, desc: core is beneath the rest }
            - { pkg: github.com/corvane-telemetry/stemma/internal/sys/sched, desc: core is beneath the rest }
        servers:
          files:
            - "**/internal/**"
            - "!**/internal/lab/**"
            - "!**/*test/*.go" # packages that only tests import
            - "!$test"
          deny:
            - { pkg: github.com/corvane-telemetry/stemma/internal/lab, desc: only tests and commands use the lab }
    errcheck:
      exclude-functions: # printing for a person, where a failure has nobody to be told to
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    nolintlint:
      require-explanation: true
      require-specific: true
    testifylint:
      disable:
        - expected-actual # guesses from names
        - require-error # asks for require in callbacks that run on other goroutines
    revive:
      enable-default-rules: true
      rules:
        - name: unused-parameter # a name documents an interface's method
          disabled: true
        - name: file-length-limit
          arguments: [{ max: 600 }]
  exclusions:
    rules:
      # A deferred close or removal is clean-up. Where a close decides whether data
      # is durable, it is not deferred, and so its error must be checked.
      - linters: [errcheck]
        source: '^\s*defer .*\.(Close|Remove|RemoveAll)\('

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/corvane-telemetry/stemma]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
