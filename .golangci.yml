version: "2"
linters:
  default: standard
  enable: [errorlint, misspell, unconvert, copyloopvar, depguard]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard: # Dependencies point one way; docs/internals/architecture.md has the layers.
      rules:
        public-packages:
          files: ["**/client/**", "**/api/**", "!$test"]
          deny: [{pkg: quorate/internal}]
        below-storage:
          files: ["**/internal/{platform,query}/**", "!$test"]
          deny: [{pkg: quorate/internal/storage}, {pkg: quorate/internal/service}]
        without-sql:
          files: ["**/internal/{platform,query,service,storage,consensus,peer,security}/**", "!$test"]
          deny: [{pkg: quorate/internal/sql}]
        without-consensus:
          files: ["**/internal/{platform,query,service,storage,sql,postgres,clientsession,protocol,security,cli}/**", "!$test"]
          deny: [{pkg: quorate/internal/consensus}, {pkg: quorate/internal/peer}]
        without-node:
          files: ["**/internal/{platform,query,service,storage,consensus,peer,sql,postgres,clientsession,protocol,security,cli}/**", "!$test"]
          deny: [{pkg: quorate/internal/node}]
        without-protocols:
          files: ["**/internal/{platform,query,service,storage,consensus,peer,sql,postgres,clientsession,node,security,cli}/**", "!**/node/server/**", "!$test"]
          deny: [{pkg: quorate/internal/protocol}]
        without-translator:
          files: ["**/internal/postgres/**", "!$test"]
          deny: [{pkg: quorate/internal/sql/translate}, {pkg: quorate/internal/sql/typed}, {pkg: quorate/internal/sql/types}]
