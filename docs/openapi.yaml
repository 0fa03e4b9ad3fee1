openapi: 3.1.0
info:
  title: Tallyway
  version: 0.5.0
  description: >-
    Every HTTP route of every node. An operation's tags name the roles that serve it, and
    trust.json gives each node's address. api.md has the conventions, and formats.md the encoded
    values. A later release may add fields to a reply.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - {url: "http://127.0.0.1:7100", description: a local cluster's log}
  - {url: "http://127.0.0.1:7500", description: its gateway}
  - {url: "http://127.0.0.1:7000", description: its board}
  - {url: "http://127.0.0.1:7020", description: its watch}
security: []
tags:
  - {name: engine, description: "Not a role: the routes that a payout engine calls."}
  - {name: log, description: "The operator's log, which issues receipts."}
  - {name: gateway, description: Takes each receipt to its bank at most once.}
  - {name: ledger, description: Remembers spent receipts. Its own API is on the peer port.}
  - {name: board, description: "Holds the bond, windows, demands and convictions."}
  - {name: watch, description: "Audits the log, and serves workers."}
  - {name: bank, description: The sandbox bank.}
  - {name: crooked-log, description: "The sandbox's cheating log, which also serves all that a log does."}
paths:
  /v1/payouts:
    post:
      operationId: payOut
      tags: [engine, log]
      summary: Log each decision and take it to its bank
      description: A payout that is logged needs no further call. The same decision again gets its current result.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/Priority"
        - $ref: "#/components/parameters/RoundTrips"
        - $ref: "#/components/parameters/Backlog"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [decisions]
              properties:
                decisions: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Decision"}}
                wait_ms: {type: integer, minimum: 0, maximum: 60000, default: 10000, description: How long to wait for final outcomes. No wait lasts over 45 s.}
                priority: {enum: [instant, bulk], description: "By default, a list of over 100 is bulk."}
                receipts: {type: boolean, default: true, description: "False leaves the receipts out of the answer. A look-up still gives each."}
                batch: {type: string, description: "None is sent until this batch is approved."}
            example:
              decisions:
                - {id: wk01-000016, worker: w-48211, kind: pay, amount_minor: 12550, currency: EUR, bank: bank-3, account: DE89370400440532013000}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PayoutResult"}}}}}, application/x-ndjson: {schema: {$ref: "#/components/schemas/ResultLine"}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: findPayouts
      tags: [engine, log]
      summary: One decision by its id, a search, or a list of those that are not finished
      description: With `id`, the answer is that decision, or 404 if it has no slot. For a list, give `outcome` or `needs_person`. For a search, give `worker`, `account`, `reference`, `batch`, `ref`, `replaces`, `kind`, or an `outcome` of rejected, returned or cancelled. A parameter that does not apply is a 400.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/PayoutId"
        - $ref: "#/components/parameters/PayoutOutcome"
        - $ref: "#/components/parameters/OlderThan"
        - $ref: "#/components/parameters/NeedsPerson"
        - $ref: "#/components/parameters/PayoutBank"
        - {name: worker, in: query, schema: {type: string}}
        - {name: account, in: query, description: With `bank`., schema: {type: string}}
        - {name: reference, in: query, schema: {type: string}}
        - {name: batch, in: query, schema: {type: string}}
        - {name: ref, in: query, schema: {type: string}}
        - {name: replaces, in: query, schema: {type: string}}
        - {name: kind, in: query, schema: {$ref: "#/components/schemas/Kind"}}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, description: Of a search's page., schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {anyOf: [{$ref: "#/components/schemas/Payout"}, {type: object, required: [payouts, next], properties: {payouts: {type: array, items: {$ref: "#/components/schemas/Payout"}}, next: {type: [string, "null"]}}}, {$ref: "#/components/schemas/SearchPage"}]}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/limits:
    get:
      operationId: getLimits
      tags: [log]
      summary: The limits in force
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putLimits
      tags: [log]
      summary: Change the limits
      description: Needs `admin`. It answers with the limits in force, once every lane has them. If it would remove a limit that `lift` does not name, it gets 409 `would_lift`.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Limits"}
            example: {limits: [{currency: NZD, per_payout_minor: 500000, per_bank_hour_minor: 200000000}], keep_others: true}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches:
    get:
      operationId: listOpenBatches
      tags: [log]
      summary: The names of the batches that are neither approved nor cancelled
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [open], properties: {open: {type: array, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/{batch}:
    get:
      operationId: getBatch
      tags: [engine, log]
      summary: A batch's state, count, totals and progress
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/BatchName"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/NamedBatch"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/{batch}/approve:
    post:
      operationId: approveBatch
      tags: [engine, log]
      summary: Close a batch, and have it paid
      description: Needs `approve`. A 409 unless the count and totals are those logged, and a 403 for a caller who sent any of it. It is safe to repeat.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/BatchName"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [count, totals], properties: {count: {$ref: "#/components/schemas/Count"}, totals: {$ref: "#/components/schemas/CountsByName"}, reason: {type: string}}}
            example: {count: 1, totals: {EUR: 12550}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/NamedBatch"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/{batch}/cancel:
    post:
      operationId: cancelBatch
      tags: [engine, log]
      summary: Cancel all of a batch that has not left for a bank
      description: Needs `cancel`. It is safe to repeat.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/BatchName"
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {reason: {type: string}}}
            example: {reason: wrong rates}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/NamedBatch"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/payouts/resume:
    post:
      operationId: resumePayouts
      tags: [engine, log]
      summary: Pay what waits for a person and was never sent
      description: To resume all of a bank, list its payouts and give their ids. A repeat pays nothing twice, and with `seen_at_ms` it ends no later listing. What is over a limit needs another caller than its sender, who gets 403 `own_payout` if nothing else is resumed. Likewise a payout that a stop covers gets 409 `conflict`, and so does a finished one that has been listed before, unless `seen_at_ms` has it.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: {type: array, maxItems: 10000, items: {type: string}}
                seen_at_ms: {type: object, additionalProperties: {type: integer, minimum: 0}, description: "For any of `ids`, the `outcome_at_ms` with which it was listed. One with a later event is left `unchanged`."}
                reason: {type: string}
            example: {ids: [wk01-000016]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [resumed, results], properties: {resumed: {$ref: "#/components/schemas/Count"}, results: {type: array, description: One for each id., items: {type: object, required: [id, status], properties: {id: {type: string}, status: {enum: [resumed, unchanged, no_such_id]}}}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payouts/logged:
    post:
      operationId: findLoggedIds
      tags: [engine, log]
      summary: Which of these ids have a slot, just as they are written
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: {type: array, maxItems: 10000, items: {type: string}}
            example: {ids: [wk01-000016]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [ids], properties: {ids: {type: array, items: {type: string}}, barred: {type: array, items: {type: string}, description: "Those that were cancelled with no slot, if any."}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payouts/spellings:
    post:
      operationId: findRespeltIds
      tags: [engine, log]
      summary: Which of these new ids the log holds in another spelling
      description: It changes nothing, and needs the scope `pay`. Give each row's `bank` and `account`, by which it finds an id whose worker is changed too, or whose old entry has no marks yet. Ask about 250 rows at a time. `keep` is ignored.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: array, maxItems: 10000, items: {type: object, required: [id, worker], properties: {id: {type: string}, worker: {type: string}, keep: {type: boolean, deprecated: true}, bank: {type: string}, account: {type: string}}}}
            example: {rows: [{id: payRun-7, worker: w-48211}]}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [ids, unchecked, held_as]
                properties:
                  ids: {type: array, items: {type: string}, description: Those that a table must not send.}
                  unchecked: {type: array, items: {type: string}, description: "Those of `ids` for which the log could not read all that it needs. Ask again."}
                  held_as: {type: array, items: {type: object, required: [id, as], properties: {id: {type: string}, as: {type: string}}}, description: "The other spelling, where it is known."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: getEvents
      tags: [engine, log]
      summary: Each change to how a decision stands, at least once
      description: An unknown parameter or lane, or a cursor beyond the feed's end, is a 400.
      security: [log: []]
      parameters:
        - {name: after, in: query, description: "The `next` of an earlier answer. `now` gives no events, and the cursor of the feed's present end.", schema: {type: string}}
        - {name: lane, in: query, description: Read only this lane. The cursor keeps its places in the others., schema: {type: integer, minimum: 0, maximum: 31}, example: 0}
        - {name: limit, in: query, description: "The most events in the page. The lanes share it, but each may give one.", schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - $ref: "#/components/parameters/EventWait"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [events, next, lanes], properties: {events: {type: array, items: {$ref: "#/components/schemas/PayoutEvent"}}, next: {type: string}, lanes: {type: integer, description: How many lanes the log has now.}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/totals:
    get:
      operationId: getTotals
      tags: [engine, log]
      summary: A period's totals by bank, currency, kind and outcome
      description: records.md says what counts. The answer is 503 sooner than short.
      security: [log: []]
      parameters:
        - {name: from, in: query, required: true, schema: {$ref: "#/components/schemas/Time"}, example: "2027-01-01T00:00:00Z"}
        - {name: to, in: query, required: true, schema: {$ref: "#/components/schemas/Time"}, example: "2027-02-01T00:00:00Z"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Totals"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/totals/batches:
    get:
      operationId: listBatchTotals
      tags: [log]
      summary: The batches that began in a period, newest first, with how their decisions stand
      security: [log: []]
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BatchTotalsPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/owed:
    get:
      operationId: listOwed
      tags: [log]
      summary: The wages that failed and are not yet paid again, the longest owed first
      description: owed.md says what counts. Check `complete`.
      security: [log: []]
      parameters:
        - {name: as_of, in: query, description: As it stood just before this time., schema: {$ref: "#/components/schemas/Time"}}
        - {name: cancelled, in: query, description: "With 1, the cancelled payouts instead.", schema: {type: integer, enum: [0, 1]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OpenPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holds:
    get:
      operationId: listHolds
      tags: [log]
      summary: The holds of which something is left, the oldest first
      description: owed.md says what counts. Check `complete`.
      security: [log: []]
      parameters:
        - {name: as_of, in: query, description: As it stood just before this time., schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OpenPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/export:
    get:
      operationId: exportRows
      tags: [engine, log]
      summary: A row for each decision and each later change, oldest first
      description: Give `from` or `after`. While `more` is true, ask again with `next` as `after`, and the first answer's `until` as `to`.
      security: [log: []]
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Time"}, example: "2027-01-01T00:00:00Z"}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ExportPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/index/page:
    get:
      operationId: getIndexPage
      tags: [log]
      summary: "For the operator's index: the next decisions and events of this lane"
      security: [index: []]
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - $ref: "#/components/parameters/QuerySlot"
        - {name: events, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
        - {name: advance, in: query, schema: {enum: [0, 1]}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/index/decisions:
    get:
      operationId: getIndexDecisions
      tags: [log]
      summary: "For the operator's index: a few decisions from a slot on"
      security: [index: []]
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - $ref: "#/components/parameters/QuerySlot"
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/index/trust:
    get:
      operationId: getIndexTrust
      tags: [log]
      summary: "For the operator's index: the amended trust file"
      security: [index: []]
      responses:
        "200": {description: OK, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/decisions:
    post:
      operationId: decide
      tags: [engine, log]
      summary: Give each decision a slot and a receipt
      description: The same decision again gets the same receipt. A follower names its lane's leader in the Tallyway-Leader header.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/Priority"
        - $ref: "#/components/parameters/RoundTrips"
        - $ref: "#/components/parameters/Backlog"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [decisions], properties: {decisions: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Decision"}}}}
            example:
              decisions:
                - {id: wk01-000017, worker: w-48211, kind: pay, amount_minor: 12550, currency: EUR, bank: bank-3, account: DE89370400440532013000, reason: week 1 trips}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/DecisionResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lanes:
    get:
      operationId: getLanes
      tags: [log]
      summary: Whether each lane issues receipts
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Lanes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/object-stores:
    get:
      operationId: getObjectStores
      tags: [log]
      summary: The log's object stores, and what each lacks as far as this node knows
      description: The node first looks for a sample of the objects, for up to 4 s. `places` is empty while it is catching up or hears no leader.
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ObjectStores"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postObjectStores
      tags: [log]
      summary: Change the log's object stores
      description: Only the leader of lane 0 takes it, and other nodes answer 503. The answer is 409 if `version` is not the one in force.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version, stores, drop_local_copies]
              properties:
                version: {type: integer}
                stores: {type: array, maxItems: 4, items: {type: string}}
                drop_local_copies: {type: boolean}
            example: {version: 0, stores: [], drop_local_copies: false}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ObjectStores"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/write-off:
    get:
      operationId: getWriteOff
      tags: [log]
      summary: Whether this node's lane is still searching beside entries that were written off
      description: Only the lane's leader answers this and the other calls of a write-off, and other nodes answer 503. operating/lost-entries.md has the steps.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/WriteOffState"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postWriteOff
      tags: [log]
      summary: Give up for good the entries that a survey has found
      description: The answer is 409 unless that survey has ended with exactly that many lost entries. If it says `watch_silent`, this also takes `without_silent_watches`.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [survey, entries], properties: {survey: {type: integer}, from_window: {type: integer}, entries: {type: integer}, without_silent_watches: {type: boolean}, reason: {type: string}}}
            example: {survey: 1, entries: 0}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/WriteOffState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/write-off/survey:
    post:
      operationId: postWriteOffSurvey
      tags: [log]
      summary: Have every replica of this node's lane look for entries that nobody has
      description: Name the survey with a new number, and repeat the call until `waiting` is absent. After a 409, use another number. It gives nothing up.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [survey], properties: {survey: {type: integer}, from_window: {type: integer, description: "Also read packed history from this window on."}}}
            example: {survey: 1}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  waiting: {type: string}
                  watch_silent: {type: boolean, description: "A watch that may have the lost entries did not answer."}
                  lost: {type: array, items: {$ref: "#/components/schemas/SlotRun"}}
                  written_off: {type: array, items: {$ref: "#/components/schemas/SlotRun"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/write-off/receipts:
    get:
      operationId: getWriteOffReceipts
      tags: [log]
      summary: The receipts of written-off entries whose leaves this lane can prove
      description: Follow `next` until it is absent. A page may be empty.
      security: [log: []]
      parameters:
        - {name: cursor, in: query, schema: {type: integer}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [receipts], properties: {receipts: {type: array, items: {$ref: "#/components/schemas/PublicPart"}}, next: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postWriteOffReceipts
      tags: [log]
      summary: Supply the leaves of written-off entries
      description: The answer is 409, and nothing is taken, if any is for another slot.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [receipts], properties: {receipts: {type: array, maxItems: 1000, items: {type: string}}}}
            example: {receipts: []}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/WriteOffState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/pause:
    post:
      operationId: postPause
      tags: [log]
      summary: Seal everything and stop reserving
      description: Repeat it until `sealed` is true.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Lanes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/resume:
    post:
      operationId: postResume
      tags: [log]
      summary: End a pause
      description: Repeat it until `issuing` is true.
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Lanes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shutdown/begin:
    post:
      operationId: postShutdownBegin
      tags: [log]
      summary: Pause for a shutdown, as `down` does
      description: Repeat it until `sealed` is true. A pause by the operator, earlier or later, takes its place.
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Lanes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shutdown/end:
    post:
      operationId: postShutdownEnd
      tags: [log]
      summary: End a shutdown's pause, and no other
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Lanes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/passbooks:
    post:
      operationId: makePassbooks
      tags: [log]
      summary: Make one link for each worker, to all of their accounts
      description: Needs `passbook`. Takes up to 10,000 accounts. An IBAN with no `bank` is covered at every bank.
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [workers]
              properties:
                workers:
                  type: array
                  items: {type: object, required: [worker, accounts], properties: {worker: {type: string}, accounts: {type: array, items: {type: object, required: [account], properties: {account: {type: string}, bank: {type: string}}}}}}
                reason: {type: string}
            example: {workers: [{worker: w-48211, accounts: [{account: DE89370400440532013000}]}]}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [results, pages]
                properties:
                  results: {type: array, items: {type: object, required: [worker, link], properties: {worker: {type: string}, link: {type: [string, "null"]}, detail: {type: string, description: Why there is no link.}}}}
                  pages: {type: array, description: "The page at each watch, up to the #.", items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    post:
      operationId: postTokens
      tags: [log]
      summary: Create a caller's token
      description: "Needs `admin`. Give `token` yourself, as `twk1.` and 32 random bytes in base64url, to make the call safe to repeat. A name that a valid token has is a 409."
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [name, scopes], properties: {name: {type: string}, scopes: {type: array, items: {enum: [read, pay, cancel, freeze, approve, admin, passbook]}}, expires_at_ms: {type: integer}, token: {type: string}, reason: {type: string}}}
            example: {name: support, scopes: [read]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [name, token], properties: {name: {type: string}, token: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getTokens
      tags: [log]
      summary: List the tokens, without their secrets
      description: "Needs `admin`."
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {type: object, required: [name, scopes, created_by, created_at_ms], properties: {name: {type: string}, scopes: {type: array, items: {enum: [read, pay, cancel, freeze, approve, admin, passbook]}}, created_by: {type: string}, created_at_ms: {type: integer}, expires_at_ms: {type: integer}, revoked_at_ms: {type: integer}}}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}:
    delete:
      operationId: deleteTokensByName
      tags: [log]
      summary: Revoke a token
      description: "Needs `admin`. It answers once no node takes the token, or else 503 with the reason `unknown`."
      security: [log: []]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}, example: support}
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/freezes:
    post:
      operationId: postFreezes
      tags: [log]
      summary: Stop the money, at one bank or at all
      description: "Needs `freeze`. It answers once no further claim will be granted, or else 503 with the reason `unknown`. The same order again gives the same freeze."
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [reason], properties: {reason: {type: string}, bank: {type: string}, seen: {$ref: "#/components/schemas/SeenLifting"}}}
            example: {reason: the engine pays too much, bank: bank-3}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [id, already_granted, references], properties: {id: {type: string}, already_granted: {type: integer, description: Payments that were granted earlier and have no outcome yet.}, references: {type: array, description: The first 500 of those in each shard., items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getFreezes
      tags: [log]
      summary: List the freezes that stand
      description: "Needs `read`, `freeze` or `approve`. `complete` is false unless every shard has just confirmed the list, and the lane or a shard is sure of it."
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [freezes, complete], properties: {seen: {$ref: "#/components/schemas/SeenLifting"}, freezes: {type: array, items: {type: object, required: [id, reason, caller, at_ms], properties: {id: {type: string}, bank: {type: string}, reason: {type: string}, caller: {type: string}, at_ms: {type: integer}}}}, complete: {type: boolean}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/freezes/{id}:
    delete:
      operationId: deleteFreezesById
      tags: [log]
      summary: Lift a freeze
      description: "Needs `approve`. It is safe to repeat."
      security: [log: []]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: 3f9c01d47be35a68}
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stops:
    post:
      operationId: postStops
      tags: [log]
      summary: Hold back every payment to one worker or account
      description: "Needs `freeze`. Give `worker` or `account`. It answers once every lane has the stop and has taken back what it can, or else 503 with the reason `unknown`. The same order again is the same stop. `not_held_back` counts the payouts that may still be paid, and `payouts` has up to 500 of each lane, with their ids if the caller has `read`."
      security: [log: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [reason], properties: {worker: {type: string}, account: {type: string}, reason: {type: string}, expires_at_ms: {type: integer}, seen: {$ref: "#/components/schemas/SeenLifting"}}}
            example: {worker: w-90417, reason: stolen phone}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Stop"}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getStops
      tags: [log]
      summary: List the stops that stand
      description: "Needs `read`, `freeze` or `approve`."
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [stops], properties: {seen: {$ref: "#/components/schemas/SeenLifting"}, stops: {type: array, items: {$ref: "#/components/schemas/Stop"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stops/{id}:
    delete:
      operationId: deleteStopsById
      tags: [log]
      summary: Lift a stop
      description: "Needs `approve`. It is safe to repeat, and lets go nothing that was held back."
      security: [log: []]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: 3f9c01d47be35a68}
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit-events:
    get:
      operationId: getAuditEvents
      tags: [log]
      summary: What callers have ordered, from a cursor on
      description: "Needs `read`. Each event also names what it acted on. `complete` is false if a lane or shard gave no answer, and its events then come in a later page. It is also false if the page has a `resume_shard` whose `all_orders_kept` is not true, since that shard's last events before it may be lost, or an event with `key_missing`, whose details the node cannot decrypt."
      security: [log: []]
      parameters:
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [events, next, complete], properties: {events: {type: array, items: {type: object, required: [caller, action, at_ms, reason], properties: {caller: {type: string}, action: {type: string}, at_ms: {type: integer}, reason: {type: string}, key_missing: {type: boolean}}}}, next: {type: string}, complete: {type: boolean}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/freeze-orders:
    post:
      operationId: postFreezeOrders
      tags: [gateway]
      summary: Take the log's freezes to every shard
      description: "Only the log makes this call, and signs it with the operator's key. Its bytes may change with any release."
      security: [gateway: []]
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/acts:
    get:
      operationId: getActs
      tags: [gateway]
      summary: The payment side's part of the audit feed
      description: "Only the log reads this. Its bytes may change with any release."
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/trust:
    get:
      operationId: getTrust
      tags: [log]
      summary: The node's trust file
      description: For a client on the same machine. Any other needs the file to tell the node from an impostor.
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [version, fingerprint, genesis, parties, nodes, banks], properties: {version: {type: integer}, fingerprint: {type: string}, genesis: {type: string}, parties: {type: array}, nodes: {type: array}, banks: {type: array}, key_certificate: {type: string}, certificates_from: {type: object}, amendments: {type: array, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys:
    get:
      operationId: getKeys
      tags: [log]
      summary: The public halves of the signing keys that this node holds
      security: [log: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Keys"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/locked-keys:
    get:
      operationId: getLockedKeys
      tags: [log]
      summary: The keys to up to 1,024 decisions from a slot on, each locked with its bank's key
      description: For `reconcile`. Ask a node of that lane, with the gateways' token. The list ends before the first slot that has no key.
      security: [gateway: []]
      parameters:
        - {name: lane, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
        - {name: slot, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Keys"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/logged-outcome:
    get:
      operationId: getLoggedOutcome
      tags: [log]
      summary: The last outcome that the log recorded for a slot, without asking the ledger
      description: For a gateway that takes a ruling after a rollback. Ask a node of that lane, with the gateways' token. A slot with no decision reads `unknown`, and one that is being cancelled reads `cancelled`.
      security: [gateway: []]
      parameters:
        - {name: lane, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
        - {name: slot, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentReport"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments:
    post:
      operationId: pay
      tags: [engine, gateway]
      summary: Pay receipts, each at most once
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/Priority"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [receipts]
              properties:
                receipts:
                  type: array
                  maxItems: 10000
                  items:
                    oneOf:
                      - {$ref: "#/components/schemas/Receipt"}
                      - {type: object, required: [receipt, attempt], properties: {receipt: {$ref: "#/components/schemas/Receipt"}, attempt: {type: string, description: From an earlier in_doubt.}}}
            example: {receipts: [tw1.PUBLIC.PRIVATE]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentResults"}}, application/x-ndjson: {schema: {$ref: "#/components/schemas/ResultLine"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cancellations:
    post:
      operationId: cancel
      tags: [engine, gateway, log]
      summary: Spend receipts without paying them
      description: A gateway takes `receipts`, and a log takes `ids`, and bars for good any that no decision has. Unless `exact` is true, it refuses one that has a slip, or that a decision has in another spelling. Each takes its own token.
      security: [gateway: [], log: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - {type: object, required: [receipts], properties: {receipts: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Receipt"}}}}
                - {type: object, required: [ids], properties: {reason: {type: string}, exact: {type: boolean}, ids: {type: array, maxItems: 10000, items: {type: string}}}}
            example: {receipts: [tw1.PUBLIC.PRIVATE]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/outcomes:
    post:
      operationId: postPaymentsOutcomes
      tags: [gateway]
      summary: What the ledger has for each slot, without asking a bank
      description: A slot that was never issued reads `not_sent`.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PaymentReport"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/batch:
    post:
      operationId: postPaymentsBatch
      tags: [gateway]
      summary: Pay some rows of batches that the log has signed
      description: The log makes this call by itself, and its formats may change with any release. It gives its token under the scheme `Tallyway-N`, where N is its `active_version`. A gateway refuses one that its program does not know. A payment may be answered for before the ledger has recorded it.
      security: [gateway: []]
      requestBody:
        required: true
        content: {application/vnd.tallyway.batch: {}}
      responses:
        "200": {description: A stream of binary records with one result for each payment, content: {application/vnd.tallyway.results: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/seen:
    post:
      operationId: postPaymentsSeen
      tags: [gateway]
      summary: How far the ledger has got, for an order about these slots
      description: The log makes this call by itself, before it parks, unparks or takes back. A result has no `seen` if its shard is out of reach.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {type: object, properties: {seen: {$ref: "#/components/schemas/Seen"}}}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/park:
    post:
      operationId: postPaymentsPark
      tags: [gateway]
      summary: Refuse the log's own requests to pay these slots
      description: The log makes this call by itself, before it lists a payout as unsent. A result is `unknown` unless the ledger has recorded it.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {seen: {type: array, items: {$ref: "#/components/schemas/Seen"}, description: "A slot that has had the opposite order since is left alone, and its shard's results are `unknown`."}, slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PaymentReport"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/unpark:
    post:
      operationId: postPaymentsUnpark
      tags: [gateway]
      summary: Take the log's requests for these slots again
      description: The log makes this call by itself, when a payout is resumed.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {seen: {type: array, items: {$ref: "#/components/schemas/Seen"}, description: "A slot that has had the opposite order since is left alone, and its shard's results are `unknown`."}, slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PaymentReport"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/recall:
    post:
      operationId: postPaymentsRecall
      tags: [gateway]
      summary: Park cancelled payouts, and withdraw them from bank files that have not left
      description: The log makes this call by itself, when a payout that may be on its way is cancelled. A result is `unknown` unless the ledger has recorded it.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PaymentReport"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/take-back:
    post:
      operationId: postPaymentsTakeBack
      tags: [gateway]
      summary: Withdraw payouts from bank files that have not left, and cancel none
      description: The log makes this call by itself, when an outcome has changed that a payout rests on. One that is withdrawn, now or when its file's turn comes, is `not_sent` and parked. A result is `unknown` unless the ledger has recorded the call.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {seen: {type: array, items: {$ref: "#/components/schemas/Seen"}, description: "A slot that has had the opposite order since is left alone, and its shard's results are `unknown`."}, slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PaymentReport"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/follow:
    post:
      operationId: postPaymentsFollow
      tags: [gateway]
      summary: The outcomes of payments in flight, after asking the banks about those whose gateway is lost
      description: The log makes this call by itself, for repeated cash-outs and lasting doubts. `at_bank` then means that a gateway or the bank is at work on it. A slot that was blocked after a rollback is then listed in `/v1/doubts`.
      security: [gateway: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {slots: {type: array, maxItems: 10000, items: {type: object, required: [lane, slot], properties: {lane: {$ref: "#/components/schemas/Count"}, slot: {$ref: "#/components/schemas/Count"}}}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/PaymentReport"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payments/{lane}/{slot}:
    get:
      operationId: getPayment
      tags: [engine, gateway]
      summary: A payment's state, without paying it
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/Lane"
        - $ref: "#/components/parameters/Slot"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks:
    get:
      operationId: getBanks
      tags: [engine, gateway]
      summary: The banks that this gateway serves
      security: [gateway: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Banks"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/payments:
    get:
      operationId: getBanksPaymentsByBank
      tags: [gateway]
      summary: The payments that went to one bank, in slot order
      description: >-
        Ask again from `next` until it reaches `end`. With `-` for the bank, it lists those that were ruled on
        after a rollback, whose bank the ledger has forgotten.
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
        - $ref: "#/components/parameters/FromLane"
        - $ref: "#/components/parameters/FromSlot"
        - $ref: "#/components/parameters/EndSlot"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BankPayments"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/fetch:
    post:
      operationId: postBanksFetchByBank
      tags: [gateway]
      summary: Take a file bank's next file, for its transport to send
      description: >-
        The ledger records the hand-over first, so no file is ever given twice. The answer is empty if none waits.
        A gateway that sends the bank no files answers 503.
      security: [fetch: [], admin: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {message_id: {type: string}, xml: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/fetched:
    post:
      operationId: postBanksFetchedByBank
      tags: [gateway]
      summary: Confirm that the transport has a file
      description: >-
        The payments of a file that is not confirmed within 5 s are in doubt until it is. `tallyway status` names a file whose
        `upload` has `failed`, or has been `begun` for ten minutes. `reported` says that the bank has reported on the file, and so has it.
        `ruled_on` says that a person has ruled on a transfer in it, so that nobody may send it. No file is fetched while three are `begun` or `failed`.
      security: [fetch: [], admin: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [message_id], properties: {message_id: {type: string}, upload: {type: string, enum: [begun, failed, done], default: done}}}
            example: {message_id: TW20270105-9F2C01D47BE35A68}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {reported: {type: boolean}, ruled_on: {type: boolean}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/files/{file}:
    get:
      operationId: getBanksFilesByBankAndFile
      tags: [gateway]
      summary: The references of the transfers in one of a bank's files
      description: A gateway that sends the bank no files, or whose directory does not list that one, answers 503.
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
        - {name: file, in: path, required: true, example: TW20270105-9F2C01D47BE35A68, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [references], properties: {references: {type: array, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/doubts:
    get:
      operationId: getDoubts
      tags: [gateway]
      summary: Up to 1,000 payments in doubt, from a slot on
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/AtBank"
        - $ref: "#/components/parameters/FromLane"
        - $ref: "#/components/parameters/FromSlot"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Doubts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/doubts/{lane}/{slot}:
    post:
      operationId: postDoubtsByLaneAndSlot
      tags: [gateway]
      summary: Record the bank's word on a payment in doubt
      description: >-
        A false `not_executed` or `rejected` can lead to a second payment. A gateway that does not serve
        the bank answers them 503, and one on another rail than the attempt's answers `not_executed` so.
        At a bank with keys both get 503 until no copy of the transfer can still arrive.
        At a bank with neither fences nor lasting keys both get 503 while the gateway that claimed it may still send it.
        Both leave the payment in doubt while the bank is silent or has the transfer pending.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/Lane"
        - $ref: "#/components/parameters/Slot"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Ruling"}
            example: {attempt: 9f2c01d47be35a68, outcome: not_executed}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/returns:
    get:
      operationId: getReturns
      tags: [gateway]
      summary: The slots of up to 256 payments in one lane that came back whole, from a slot on
      description: After a rollback has lost returns, this list and that of changes answer 503 until a person has recorded those again.
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/FromLane"
        - $ref: "#/components/parameters/FromSlot"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [slots], properties: {slots: {type: array, items: {$ref: "#/components/schemas/Count"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/facts:
    get:
      operationId: getFacts
      tags: [gateway]
      summary: The ledger's facts about one lane's payments, from a cursor on
      description: Only the log reads this. Its bytes may change with any release.
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/FromLane"
        - {name: after, in: query, schema: {type: string}, example: "0"}
        - {name: patient, in: query, description: "With 0, a slow shard is left for a later call.", schema: {type: integer}, example: 1}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/returns/changes:
    get:
      operationId: getReturnsChanges
      tags: [gateway]
      summary: Every change to what came back of one lane's payments, from a cursor on
      description: >-
        A return, a further part and an undo are each a change. Other changes are a payment that its bank has settled after it was rejected,
        freed or cancelled, and one that is found executed after a rollback; both read `paid`. Those of one payment come in order, with rising numbers.
        A ledger shard that is out of reach keeps its place in the cursor, and the answer is 503 only if all are.
      security: [gateway: []]
      parameters:
        - $ref: "#/components/parameters/FromLane"
        - $ref: "#/components/parameters/AfterChange"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ReturnChanges"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/returns/{lane}/{slot}:
    get:
      operationId: getReturnsByLaneAndSlot
      tags: [gateway]
      summary: What has come back of a payment, and the `seen` for an order about that
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/Lane"
        - $ref: "#/components/parameters/Slot"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ReturnState"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postReturnsByLaneAndSlot
      tags: [gateway]
      summary: Record that some or all of an executed payment came back, or take that back
      description: >-
        It changes what statements, look-ups and the feed say of an executed payment. The receipt stays spent.
        The outcome stays `paid` until all of the money is back. Sending the same again changes nothing.
        Unless the answer is `paid` or `returned`, the return does not count yet, so send it again once the payment is settled.
        Give `seen`, the same with every try. If a bank or a person has said otherwise since, nothing is done and the answer is 409 `conflict`.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/Lane"
        - $ref: "#/components/parameters/Slot"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Return"}
            example: {returned: false}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ReturnState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/proofs:
    post:
      operationId: postProofs
      tags: [log, watch]
      summary: RFC 6962 inclusion proofs for sealed slots, used or void
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [slots], properties: {slots: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/SlotAddress"}}}}
            example: {slots: [{lane: 0, slot: 5}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ProofResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/consistency:
    get:
      operationId: getConsistency
      tags: [log, watch]
      summary: The RFC 6962 proof that one checkpoint extends another
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - $ref: "#/components/parameters/OlderSize"
        - $ref: "#/components/parameters/NewerSize"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Consistency"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements:
    post:
      operationId: postStatements
      tags: [log, watch]
      summary: One page of an account's history in one lane
      description: >-
        The count can rise between pages, so keep the first page's and ask for no ordinal beyond it.
        A node answers 503 while it is over 2 s behind the board, or has not seen the board move for 5 s.
      parameters:
        - $ref: "#/components/parameters/Stale"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StatementRequest"}
            example: {token: "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", lane: 0}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/StatementPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/census:
    post:
      operationId: postCensus
      tags: [watch]
      summary: The watch's signed count of an account's sealed leaves in one lane, and those leaves by slot
      description: For the next page, give one more than the last slot and one more than the highest ordinal so far.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CensusRequest"}
            example: {token: "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", lane: 0, windows: 7}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Census"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/relevant-convictions:
    post:
      operationId: postRelevantConvictions
      tags: [watch]
      summary: The watch's signed word on which convictions an account's statement must hold, if it cannot read them all
      description: Among the board's first `convictions`, or as many as the watch has read, these are the first 64 that name the account, the first 64 missed ranges with its entries, any whose entries the watch cannot read, and all that cost a bond or are for a missed seal.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [token], properties: {token: {$ref: "#/components/schemas/Bytes"}, convictions: {$ref: "#/components/schemas/Count"}, lane: {type: integer, enum: [0]}}}
            example: {token: "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", convictions: 7}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [convictions, indexes, proof], properties: {convictions: {$ref: "#/components/schemas/Count"}, indexes: {type: array, items: {$ref: "#/components/schemas/Count"}}, proof: {$ref: "#/components/schemas/Bytes"}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/outcomes:
    post:
      operationId: postOutcomes
      tags: [watch]
      summary: What became of an account's sealed leaves, signed by the watch from the ledger
      description: >-
        400 if a slot holds no leaf of the token's account. 503 if the watch has not copied the slots,
        is not pinned, or cannot reach the ledger.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SignedOutcomesRequest"}
            example: {token: "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", lane: 0, slots: [5]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SignedOutcomes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/leaves:
    post:
      operationId: postLeaves
      tags: [log, watch]
      summary: Up to 16,384 leaves of one window under one proof
      description: Takes a LeavesRequest, and gives CertifiedLeaves.
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/count-pages:
    post:
      operationId: postCountPages
      tags: [log, watch]
      summary: Up to 128 pages of a lane's counts, for a log replica whose own are damaged
      description: For the deployment's own nodes. Its bytes are not a public format.
      parameters:
        - $ref: "#/components/parameters/QueryLane"
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/entries:
    get:
      operationId: getEntries
      tags: [log, watch]
      summary: An EntryPage of up to 4,096 entries of one window, from a used slot on
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - $ref: "#/components/parameters/QuerySlot"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lacking:
    get:
      operationId: getLacking
      tags: [log]
      summary: Which of up to 4,096 entries of one sealed window are damaged or given up on this node, as a list of their indexes
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - $ref: "#/components/parameters/QuerySlot"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/journal:
    get:
      operationId: getJournal
      tags: [log, watch]
      summary: Up to 64 encrypted pieces of a lane's journal of ids, from a window and part on
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - {name: window, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: part, in: query, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/Limit"
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/objects:
    get:
      operationId: getObjects
      tags: [log, watch]
      summary: Up to 1 MiB of an immutable object, for a node that lacks it
      description: The answer is 404, with the reason `no_copy`, if this node has none. The caller checks the bytes.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: size, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: hash, in: query, required: true, description: SHA-256 in hexadecimal, schema: {type: string}}
        - {name: offset, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: length, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: stores, in: query, description: 1 has the node ask its stores too, schema: {type: integer}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/records:
    get:
      operationId: getRecords
      tags: [watch]
      summary: Up to 4,096 entries of one sealed window as they are stored, for a log that has lost them
      parameters:
        - $ref: "#/components/parameters/QueryLane"
        - $ref: "#/components/parameters/QuerySlot"
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [board]
      summary: The bond and every lane's state
      parameters:
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/funds:
    get:
      operationId: getFunds
      tags: [board]
      summary: The bond and all balances
      parameters:
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Funds"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/windows/{lane}/{window}:
    get:
      operationId: getWindowsByLaneAndWindow
      tags: [board]
      summary: One window, or 404 if it is not reserved
      parameters:
        - $ref: "#/components/parameters/Lane"
        - $ref: "#/components/parameters/Window"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Window"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/convictions:
    get:
      operationId: getConvictions
      tags: [board]
      summary: Convictions, oldest first
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Convictions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/blocks:
    get:
      operationId: getBlocks
      tags: [board]
      summary: The blocks that this node keeps
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Blocks"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/evidence:
    post:
      operationId: postEvidence
      tags: [board]
      summary: File evidence of an offence
      description: The reply waits up to 2 s, and 2 ms more for each item.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/EvidenceRequest"}
            example: {evidence: [{offence: missed_seal, lane: 0, window: 0}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BoardResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/endorsements:
    post:
      operationId: postEndorsements
      tags: [board]
      summary: This node's signature on an amendment that the parties concerned have signed
      description: "`tallyway amend submit` gathers four. A node refuses with 400 one that does not fit its trust file, and never signs a seat over."
      parameters:
        - {name: Tallyway-Countersignatures, in: header, schema: {type: string}, description: "The `countersignatures` of the amendment's file, joined by commas"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [amendment], additionalProperties: false, properties: {amendment: {type: string, description: A versioned SignedAmendment in base64}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [endorsement], properties: {endorsement: {type: string, description: A versioned seat number and signature in base64}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/calls/{name}:
    post:
      operationId: postCallsByName
      tags: [board]
      summary: A binary call, as formats.md defines
      parameters:
        - $ref: "#/components/parameters/Call"
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/demands:
    get:
      operationId: getDemands
      tags: [board]
      summary: Open demands, oldest first
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OpenDemands"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postDemands
      tags: [board, watch]
      summary: File demands, or follow them by sending them again
      description: A watch takes inclusion and entry demands with no credential, up to 1 MiB a request, and files them in its own account's turn.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [demands], properties: {demands: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Demand"}}}}
            example: {demands: [{receipt: tw1.PUBLIC}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BoardResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: getWorkerPage
      tags: [watch]
      summary: The worker's page
      responses:
        "200": {description: OK, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /{link}:
    get:
      operationId: getWorkerPageByLink
      tags: [watch]
      summary: The worker's page, for a link whose hash sign was escaped or lost on its way. Any other path is 404
      parameters:
        - $ref: "#/components/parameters/EscapedLink"
      responses:
        "200": {description: OK, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /trust.json:
    get:
      operationId: getTrustJson
      tags: [watch]
      summary: The deployment's public trust file, as this watch holds it
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [fingerprint, genesis, nodes]}}}}
        default: {$ref: "#/components/responses/Problem"}
  /dashboard:
    get:
      operationId: getDashboard
      tags: [watch]
      summary: The public dashboard
      responses:
        "200": {description: OK, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /dashboard/:
    get:
      operationId: getDashboardWithSlash
      tags: [watch]
      summary: The public dashboard, at its address with a closing slash
      responses:
        "200": {description: OK, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: getAudit
      tags: [watch]
      summary: The audit's progress, and each lane's vouch
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Processes"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clear:
    post:
      operationId: postClear
      tags: [watch]
      summary: Resume vouching after a stop
      security: [admin: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Cleared"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/genesis:
    get:
      operationId: getGenesis
      tags: [watch]
      summary: The encoded Genesis
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Genesis"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/parties:
    get:
      operationId: getParties
      tags: [watch]
      summary: Each board node's health, as this watch sees it
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Parties"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/status:
    get:
      operationId: getBoardStatus
      tags: [watch]
      summary: The board's /v1/status, relayed
      parameters:
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/windows/{lane}/{window}:
    get:
      operationId: getBoardWindowsByLaneAndWindow
      tags: [watch]
      summary: The board's /v1/windows, relayed
      parameters:
        - $ref: "#/components/parameters/Lane"
        - $ref: "#/components/parameters/Window"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Window"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/convictions:
    get:
      operationId: getBoardConvictions
      tags: [watch]
      summary: The board's /v1/convictions, relayed
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Convictions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/blocks:
    get:
      operationId: getBoardBlocks
      tags: [watch]
      summary: The board's /v1/blocks, relayed
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Local"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Blocks"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/evidence:
    post:
      operationId: postBoardEvidence
      tags: [watch]
      summary: The board's /v1/evidence, relayed
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/EvidenceRequest"}
            example: {evidence: [{offence: missed_seal, lane: 0, window: 0}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BoardResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/calls/{name}:
    post:
      operationId: postBoardCallsByName
      tags: [watch]
      summary: The board's /v1/calls, relayed
      parameters:
        - $ref: "#/components/parameters/RelayedCall"
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /board/v1/demands:
    post:
      operationId: postBoardDemands
      tags: [watch]
      summary: The board's /v1/demands, relayed
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [demands], properties: {demands: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Demand"}}}}
            example: {demands: [{receipt: tw1.PUBLIC}]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BoardResults"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/group/members:
    get:
      operationId: getGroupMembers
      tags: [board, log, ledger]
      summary: The members of this node's group
      security: [admin: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Members"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/group/add:
    post:
      operationId: postGroupAdd
      tags: [board, log, ledger]
      summary: Make a node a voter
      description: Repeat it while it is `waiting`.
      security: [admin: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MemberRequest"}
            example: {node: log-0-9}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/group/remove:
    post:
      operationId: postGroupRemove
      tags: [board, log, ledger]
      summary: Take a node out of the group
      description: Repeat it while it is `waiting`.
      security: [admin: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MemberRequest"}
            example: {node: log-0-9}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/group/recover:
    post:
      operationId: postGroupRecover
      tags: [board, log, ledger]
      summary: Say whom this node waits for, or stop waiting
      description: Forcing can lose confirmed data. Read operating/replicas.md first.
      security: [admin: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RecoverRequest"}
            example: {force: false}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade:
    post:
      operationId: postUpgrade
      tags: [log, ledger]
      summary: Give up the way back to the older program, or finish an upgrade
      description: >-
        Use `tallyway upgrade finish`, which sends `finish: false` to every replica before it sends `true` to any.
        A node whose `peer_version` is not `version` answers 409.
      security: [admin: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [version, finish]
              properties:
                version: {type: integer}
                finish: {type: boolean}
            example: {version: 6, finish: false}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [active_version], properties: {active_version: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shard:
    get:
      operationId: getShard
      tags: [ledger]
      summary: Where the shard stands with its witnesses
      description: Only the leader gives a state.
      security: [admin: []]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ShardState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shard/resume:
    post:
      operationId: postShardResume
      tags: [ledger]
      summary: Go on after a rollback, blocking the slots that may be forgotten
      description: >-
        Only the leader acts, and only if the shard is not serving or `even_if_serving` is true. Give each lane's
        `reserved_windows` from a status read after `GET /v1/shard` gave `still_since`. Until it does, the order only stops
        the shard, and gets 503. `tallyway doubts resume` does all that.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [reserved_windows]
              properties:
                reserved_windows: {type: array, items: {type: integer, minimum: 0}}
                board_height: {type: integer, minimum: 0, description: "That status's height. Without it, the feed can miss returns if the watches have lost their disks."}
                even_if_serving: {type: boolean}
                still_since: {type: string, description: "As the leader gave it before that status was read. The order gets 503 if another copy of the shard has run since."}
            example: {reserved_windows: [12]}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ShardState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shard/returns-recorded:
    post:
      operationId: postShardReturnsRecorded
      tags: [ledger]
      summary: Say that the returns which a rollback lost have been recorded again
      description: >-
        Only the leader acts, and only if the shard is serving. Its earlier payments then read `paid` again.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ShardState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shard/freezes-checked:
    post:
      operationId: postShardFreezesChecked
      tags: [ledger]
      summary: Say that no freeze is missing after a rollback
      description: >-
        Only the leader acts, and only if the shard is serving. A shard with `may_lack_freezes` then grants payments again.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/Reason"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ShardState"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /health:
    get:
      operationId: getHealth
      tags: [log, gateway, ledger, board, watch, bank]
      summary: Whether the node is ready
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        "503": {description: Not ready, content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/amendments:
    get:
      operationId: getAmendments
      tags: [log, gateway, ledger, board, watch, bank]
      summary: How many amendments the node follows, and the checks of the bank keys that it has in use
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [known, bank_keys], properties: {known: {type: integer}, bank_keys: {type: array, items: {type: string}}, can_serve: {type: integer, description: How many shards a gateway reaches or for how many lanes a watch has room}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/amendments/saved:
    get:
      operationId: getAmendmentsSaved
      tags: [board]
      summary: An amendment as this node has saved it, with no certificate
      parameters:
        - {name: place, in: query, description: Counted from 0, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {enacted: {type: string, description: Absent if the node knows no such amendment, contentEncoding: base64}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/retirements:
    get:
      operationId: getRetirements
      tags: [board]
      summary: Each party's newest retirement of TLS certificates
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Retirements"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postRetirements
      tags: [board]
      summary: Publish retirements. The node passes over false ones, and answers with all that it has
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Retirements"}, example: {version: 1, retirements: []}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Retirements"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [log, gateway, ledger, board, watch, bank]
      summary: Prometheus metrics
      responses:
        "200": {description: OK, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/slow-steps:
    get:
      operationId: getSlowSteps
      tags: [log, gateway, ledger, board, watch, bank]
      summary: Where payouts have lately been slow on this node, by second, stage and bank
      description: The last 2,000 rows since the node started, oldest first. See faults.md for the stages.
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [steps]
                properties:
                  steps:
                    type: array
                    items:
                      type: object
                      required: [utc_ms, stage, bank, count, longest_ms]
                      properties:
                        utc_ms: {$ref: "#/components/schemas/Count"}
                        stage: {type: string}
                        bank: {type: string, description: "Empty for a step that all banks' payouts take together."}
                        count: {$ref: "#/components/schemas/Count"}
                        longest_ms: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/transfers:
    get:
      operationId: getTransfers
      tags: [bank]
      summary: Executed transfers, repeats included, 10,000 at a time
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/From"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Transfers"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/faults:
    post:
      operationId: postFaults
      tags: [bank, crooked-log]
      summary: Set a bank's mode, or arm a cheat for a decision not yet sent
      security: [sandbox: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Fault"}
            example: {bank: bank-3, mode: up}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Fault"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}:
    get:
      operationId: getBanksByBank
      tags: [bank]
      summary: Whether the bank takes transfers
      description: This route and the next two are what the HTTP adapter asks of any bank. See bank-protocols.md.
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BankUp"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/transfers:
    post:
      operationId: postBanksTransfersByBank
      tags: [bank]
      summary: Hand transfers over
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [transfers], properties: {transfers: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/HandOver"}}}}
            example:
              transfers:
                - {reference: TW3FA91C-0-1048593, attempt: 9f2c01d47be35a68, id: example-1, kind: pay, amount_minor: 12550, currency: EUR, account: DE89370400440532013000}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Verdicts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/enquiries:
    post:
      operationId: postBanksEnquiriesByBank
      tags: [bank]
      summary: Ask what became of attempts
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Enquiry"}
            example: {attempts: [{reference: TW3FA91C-0-1048593, attempt: 9f2c01d47be35a68}], fence: false}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Verdicts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/orders:
    post:
      operationId: postBanksOrdersByBank
      tags: [bank]
      summary: Hand one transfer over, under the Idempotency-Key header
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/HandOver"}
            example: {reference: TW3FA91C-0-1048594, attempt: 9f2c01d47be35a68, id: example-2, kind: pay, amount_minor: 12550, currency: EUR, account: CLOSED1}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyedVerdict"}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getBanksOrdersByBank
      tags: [bank]
      summary: Look one transfer up
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
        - $ref: "#/components/parameters/BankReference"
        - $ref: "#/components/parameters/BankAttempt"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyedVerdict"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/banks/{bank}/returns:
    get:
      operationId: getBanksReturnsByBank
      tags: [bank]
      summary: The next payments that came back
      security: [sandbox: []]
      parameters:
        - $ref: "#/components/parameters/Bank"
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BankReturns"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/faults/keys:
    post:
      operationId: postFaultsKeys
      tags: [bank]
      summary: Set how a bank treats requests with keys, and read its counts of them
      security: [sandbox: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/KeyTerms"}
            example: {bank: bank-3}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyCounts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/faults/returns:
    post:
      operationId: postFaultsReturns
      tags: [bank]
      summary: Have a bank with keys return a payment
      security: [sandbox: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [bank, reference], properties: {bank: {type: string}, reference: {type: string}}}
            example: {bank: bank-3, reference: TW3FA91C-0-1048593}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyedVerdict"}}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    log: {type: http, scheme: bearer, description: "The operator's keys/log.token, or a caller's own. callers.md gives each route's scope."}
    index: {type: http, scheme: bearer, description: "The operator's keys/index.token."}
    gateway: {type: http, scheme: bearer, description: "The payment side's keys/gateway.token."}
    fetch: {type: http, scheme: bearer, description: "The payment side's keys/fetch.token, for a file bank's transport."}
    admin: {type: http, scheme: bearer, description: "keys/admin.token of the party that runs the node, or keys/admin-ROLE.token from a pack of its role."}
    sandbox: {type: http, scheme: bearer, description: keys/sandbox.token.}
  responses:
    Problem:
      description: The whole request is refused, and did nothing, except that a board write which gets 429 may still be confirmed. api.md lists the codes.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  parameters:
    BatchName: {name: batch, in: path, required: true, schema: {type: string}, example: week-01}
    AfterChange: {name: after, in: query, description: "The last answer's `next`. Leave it out to start at the beginning.", schema: {type: string}}
    Priority: {name: Tallyway-Priority, in: header, schema: {enum: [instant, bulk]}, description: "By default, a list of over 100 is bulk."}
    Backlog: {name: Tallyway-Backlog, in: header, schema: {type: string}, description: "Send it, with any value, while your cash-outs queue for the log. Files then give way to them."}
    RoundTrips: {name: Tallyway-Round-Trips, in: header, schema: {type: string}, description: "The caller's round trip to each log node in milliseconds, as log-0-a=0,log-0-b=30. It helps a lane to choose its leader."}
    Processes: {name: processes, in: query, schema: {type: integer, default: 1}, description: "How many of this watch's processes the caller follows. If that is all of them, each gives only the lanes that it holds."}
    Stale: {name: stale, in: query, schema: {enum: [0, 1]}, description: "1 takes a page of any age. Its certificate gives the age."}
    AtBank: {name: at_bank, in: query, schema: {enum: [0, 1]}, description: "1 lists instead what banks have accepted and not settled."}
    BankReference: {name: reference, in: query, required: true, schema: {type: string}, example: TW3FA91C-0-1048594}
    BankAttempt: {name: attempt, in: query, required: true, schema: {type: string}, example: 9f2c01d47be35a68}
    PayoutId: {name: id, in: query, schema: {type: string}}
    PayoutOutcome: {name: outcome, in: query, description: A list takes only the first three., schema: {enum: [not_sent, at_bank, in_doubt, rejected, returned, cancelled, paid, recorded]}}
    PayoutBank: {name: bank, in: query, schema: {type: string}}
    OlderThan: {name: older_than_s, in: query, schema: {type: integer, minimum: 0}}
    NeedsPerson: {name: needs_person, in: query, schema: {enum: [0, 1]}, example: 1}
    Cursor: {name: after, in: query, description: The `next` of an earlier answer., schema: {type: string}}
    Reason: {name: reason, in: query, description: "Why, for the audit feed. A log route that has a JSON body takes it there.", schema: {type: string}}
    EventWait: {name: wait_ms, in: query, description: How long to wait for the first event. No wait lasts over 45 s., schema: {type: integer, minimum: 0, maximum: 60000, default: 10000}, example: 0}
    EscapedLink: {name: link, in: path, required: true, schema: {type: string}, example: "%23twp1.example"}
    Lane: {name: lane, in: path, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
    Slot: {name: slot, in: path, required: true, example: 5, schema: {$ref: "#/components/schemas/Count"}}
    Window: {name: window, in: path, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
    Bank: {name: bank, in: path, required: true, example: bank-3, schema: {type: string}}
    Call: {name: name, in: path, required: true, example: status, schema: {enum: [status, funds, windows, convictions, open-demands, amendments, demand, answer, report, order, amend, reach, complain, deliver, parcel, counts]}}
    RelayedCall: {name: name, in: path, required: true, example: status, schema: {type: string}}
    QueryLane: {name: lane, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
    QuerySlot: {name: slot, in: query, required: true, example: 0, schema: {$ref: "#/components/schemas/Count"}}
    OlderSize: {name: from, in: query, required: true, example: 1048576, schema: {$ref: "#/components/schemas/Count"}}
    NewerSize: {name: to, in: query, required: true, example: 2097152, schema: {$ref: "#/components/schemas/Count"}}
    FromLane: {name: lane, in: query, schema: {$ref: "#/components/schemas/Count"}}
    FromSlot: {name: slot, in: query, schema: {$ref: "#/components/schemas/Count"}}
    EndSlot: {name: end, in: query, schema: {$ref: "#/components/schemas/Count"}, description: The first slot to leave out.}
    From: {name: from, in: query, schema: {$ref: "#/components/schemas/Count"}, description: "An earlier reply's next."}
    Limit: {name: limit, in: query, schema: {$ref: "#/components/schemas/Count"}, description: "The most items to give. A board node gives 1,000 at most."}
    Local: {name: local, in: query, schema: {enum: [0, 1]}, description: "1 answers from this node's newest certificate, however old."}
    After: {name: after, in: query, schema: {$ref: "#/components/schemas/Count"}, description: "Waits up to 3 s while the lanes' audited_windows add up to this."}
  schemas:
    ResultLine:
      type: object
      description: One line of an answer that is sent as its results finish.
      properties:
        index: {type: integer, description: "The item's place in the request."}
        result: {type: object, description: As in the plain answer.}
        taken: {const: true, description: The rest only wait for their banks.}
    Count: {type: integer, minimum: 0, maximum: 9007199254740991}
    Bytes: {type: string, contentEncoding: base64, pattern: "^[A-Za-z0-9+/]*={0,2}$"}
    Receipt: {type: string, pattern: '^tw1\.[\w-]+\.[\w-]+$'}
    PublicPart: {type: string, pattern: '^tw1\.[\w-]+$', description: A receipt cut at its second dot. The rest would open the decision.}
    Attempt: {type: string, pattern: "^[0-9a-f]{16}$"}
    Kind: {enum: [pay, hold, release, clawback]}
    Offence: {enum: [missed_seal, missed_demand, double_receipt, receipt_contradicts_seal, receipt_outside_window, malformed_leaf, ordinal_misuse, count_too_low]}
    Problem:
      description: RFC 9457.
      type: object
      required: [type, title, status, reason, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {$ref: "#/components/schemas/Count"}
        reason: {type: string, description: "A stable code."}
        detail: {type: string}
    Health:
      type: object
      required: [ready, leader]
      properties:
        ready: {type: boolean}
        leader: {type: boolean}
        peer_version: {type: integer, description: "The version of its program. Log, ledger and gateway nodes may differ by one during an upgrade."}
        active_version: {type: integer, description: "The version that it uses. On a log, ledger or gateway node, it rises to `peer_version` with `tallyway upgrade finish`."}
        detail: {type: string}
        concerns: {type: array, items: {type: string}, description: "What needs a person's attention, whether or not the node is ready."}
        term: {type: integer, description: "From a log or ledger replica: its Raft term. Of two nodes that say they lead, the later term does."}
        standing: {type: string, enum: [elected, following, none], description: "Whether it has won this term's election, has just heard from the node that did, or neither."}
        voters: {type: array, items: {type: string}, description: "From a log or ledger replica that has a log: the voters of its group."}
    Decision:
      type: object
      additionalProperties: false
      required: [id, worker, kind, amount_minor, currency, bank, account]
      properties:
        id: {type: string, minLength: 1, maxLength: 128, description: "Up to 128 bytes of UTF-8, with no control characters."}
        worker: {type: string, minLength: 1, maxLength: 128, description: "Up to 128 bytes of UTF-8, with no control characters."}
        kind: {$ref: "#/components/schemas/Kind"}
        amount_minor: {type: integer, minimum: 1, maximum: 9007199254740991, description: "In the currency's ISO 4217 minor unit."}
        currency: {type: string, description: "An ISO 4217 code."}
        bank: {type: string}
        account: {type: string, description: "An IBAN, in which spaces and letter case are ignored. Or, if the log has the form of the bank's accounts, up to 128 ASCII characters that match it."}
        reason: {type: [string, "null"], maxLength: 512, description: "Up to 512 bytes."}
        payee_name: {type: [string, "null"], maxLength: 140, description: "Up to 140 bytes."}
        ref: {type: [string, "null"], maxLength: 128, description: "The id of the decision that this one follows. A release needs it. See holds.md."}
        replaces: {type: [string, "null"], maxLength: 128, description: "The id of a payout that was rejected, cancelled or wholly returned. Only one decision can replace it."}
        payee_bank: {type: [string, "null"], description: "A BIC or a routing number."}
        descriptor: {type: [string, "null"], maxLength: 140, description: "Text for the worker's bank line, after the reference."}
        payee_address:
          type: [object, "null"]
          additionalProperties: false
          required: [town, country]
          properties:
            street: {type: [string, "null"], maxLength: 140}
            building: {type: [string, "null"], maxLength: 32}
            post_code: {type: [string, "null"], maxLength: 32}
            town: {type: string, maxLength: 70}
            region: {type: [string, "null"], maxLength: 70}
            country: {type: string, pattern: "^[A-Z]{2}$"}
    Outcome: {enum: [paid, recorded, at_bank, not_sent, in_doubt, cancelled, rejected, returned, unknown]}
    CountsByName: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}

    Limits:
      type: object
      required: [limits]
      properties:
        limits: {type: array, items: {type: object, required: [currency], properties: {currency: {type: string, description: "`*` stands for all that are not listed."}, per_payout_minor: {$ref: "#/components/schemas/Count"}, per_bank_hour_minor: {$ref: "#/components/schemas/Count"}}}}
        lift: {type: array, items: {type: string}, description: "In an order: the limits to remove, such as `EUR.per_payout_minor` or `*.per_bank_hour_minor`. `all` stands for every one that is not given."}
        keep_others: {type: boolean, description: "In an order: the limits that it does not mention stay. Otherwise it must mention each that is in force."}
        reason: {type: string}
        used: {type: array, description: "In the answer to GET, unless a lane or the board is out of reach: what counts towards each hourly limit now. An order may carry it, to no effect.", items: {type: object, required: [bank, currency, used_minor], properties: {bank: {type: string}, currency: {type: string}, used_minor: {$ref: "#/components/schemas/Count"}}}}

    SeenLifting: {type: string, description: "The last lifting that a list shows, or `0` for none. An order that has it gets 409 `conflict` if the same order was lifted later, so that a late copy does nothing."}
    Stop:
      type: object
      required: [id, reason, caller, at_ms]
      properties: {id: {type: string}, worker: {type: string}, account: {type: string}, reason: {type: string}, caller: {type: string}, at_ms: {type: integer}, expires_at_ms: {type: integer}, not_held_back: {type: integer}, payouts: {type: array, items: {type: object, required: [reference, outcome], properties: {id: {type: string}, reference: {type: string}, outcome: {type: string}}}}}

    NamedBatch:
      description: brakes.md explains each field. Only a cancelled batch has the last three.
      type: object
      required: [name, state, count, totals, outcomes, uncleared, over_limit]
      properties:
        name: {type: string}
        state: {enum: [open, approved, cancelled]}
        count: {$ref: "#/components/schemas/Count"}
        totals: {$ref: "#/components/schemas/CountsByName"}
        outcomes: {$ref: "#/components/schemas/CountsByName"}
        uncleared: {$ref: "#/components/schemas/Count"}
        over_limit: {$ref: "#/components/schemas/Count"}
        cancelled: {$ref: "#/components/schemas/Count"}
        already_left: {$ref: "#/components/schemas/Count"}
        unconfirmed: {$ref: "#/components/schemas/Count"}

    WriteOffState:
      type: object
      required: [lane, searching]
      properties:
        lane: {$ref: "#/components/schemas/Count"}
        searching: {type: boolean, description: "Post no bond while this is true."}
        more_lost: {type: boolean, description: "The lane has found entries of an object that nobody has, and that are not written off."}
        written_off: {type: array, items: {$ref: "#/components/schemas/SlotRun"}}
    SlotRun:
      type: object
      required: [first_slot, count]
      properties:
        first_slot: {$ref: "#/components/schemas/Count"}
        count: {$ref: "#/components/schemas/Count"}
    WaitReason:
      description: Why a payout needs a person.
      enum: [too_old, awaiting_ref, refused, invalid_receipt, outside_window, not_in_log, slot_conflict, wrong_bank, in_doubt, long_at_bank, ref_returned, over_ref, paid_and_replaced, return_disputed, over_limit, unknown]
    PayoutEntryLost: {const: true, description: "Present with the reason `unknown` if the cause is an entry that was written off. Resuming the payout then passes over the log's own check."}
    PayoutBankCode: {type: string, description: "The bank's own code for a rejection or a return, or for the refusals that have listed a payout as `refused`."}
    PayoutReturnedMinor: {type: integer, minimum: 1, description: "The part that came back, while the outcome stays `paid`."}
    PayoutResult:
      description: payouts.md explains each status. One with a slot is logged.
      type: object
      required: [status]
      properties:
        status: {enum: [executed, returned, pending, refused, retry, unknown], description: "`executed` with the outcome `recorded` moved no money. Such a claw-back is a debt."}
        outcome_at_ms: {type: integer, minimum: 0, description: "With a slot: the date of an event that it reflects, or 0. Store it over an event only if this is greater than the event's."}
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        id: {type: string}
        reference: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        window: {$ref: "#/components/schemas/Count"}
        receipt: {anyOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/PublicPart"}], description: "Only the public part while a payout is not cleared, or has a `ref` and is not sent."}
        second_receipt: {$ref: "#/components/schemas/Receipt", description: "From the crooked log only."}
        needs_person: {type: boolean}
        spendable: {type: boolean, description: "Issue a payment anew only when this is false."}
        reason: {type: string, description: "One of a decision's reasons, or of a gateway's refusals, or why it needs a person."}
        entry_lost: {$ref: "#/components/schemas/PayoutEntryLost"}
        bank_code: {$ref: "#/components/schemas/PayoutBankCode"}
        returned_minor: {$ref: "#/components/schemas/PayoutReturnedMinor"}
        detail: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
    Payout:
      type: object
      required: [id, lane, slot, reference, outcome, receipt, asked, needs_person]
      properties:
        decision: {anyOf: [{$ref: "#/components/schemas/Decision"}, {type: "null"}]}
        batch: {type: [string, "null"]}
        caller: {type: [string, "null"]}
        logged_at_ms: {type: [integer, "null"]}
        outcome_at_ms: {type: [integer, "null"]}
        age_s: {type: integer, description: "If it needs a person: the seconds since it was logged."}
        awaited: {type: string, description: "If it needs a person: what has to happen, in words."}
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        id: {type: string}
        reference: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        receipt: {type: string}
        asked: {type: boolean, description: Whether the log was asked to pay it.}
        expected_at_ms: {type: integer, description: "When it should leave, if it waits its turn at a bank that is taking others."}
        delayed_by: {enum: [bank_frozen, bank_down], description: "Present while it is unsent and its bank can be given nothing."}
        needs_person: {type: boolean}
        reason: {$ref: "#/components/schemas/WaitReason"}
        entry_lost: {$ref: "#/components/schemas/PayoutEntryLost"}
        bank_code: {$ref: "#/components/schemas/PayoutBankCode"}
        returned_minor: {$ref: "#/components/schemas/PayoutReturnedMinor"}
    PayoutEvent:
      type: object
      required: [id, lane, slot, reference, outcome, needs_person]
      properties:
        decision: {anyOf: [{$ref: "#/components/schemas/Decision"}, {type: "null"}]}
        batch: {type: [string, "null"]}
        caller: {type: [string, "null"]}
        logged_at_ms: {type: [integer, "null"]}
        outcome_at_ms: {type: [integer, "null"]}
        needs_person: {type: boolean}
        reason: {$ref: "#/components/schemas/WaitReason"}
        entry_lost: {$ref: "#/components/schemas/PayoutEntryLost"}
        bank_code: {$ref: "#/components/schemas/PayoutBankCode"}
        returned_minor: {$ref: "#/components/schemas/PayoutReturnedMinor"}
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        id: {type: string}
        reference: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        replaced_by: {type: string, description: "In a search, the id of its reissue."}
        rest_minor: {type: integer, description: "In a list of what is owed or held, how much of it is."}
        under_way_minor: {type: integer, description: "The part of the rest for which a decision is logged and not yet executed, or that may be paid already."}
        may_be_paid_minor: {type: integer, description: "The part of that which payments that name it may have paid. A person must judge it; see owed.md."}
        may_be_paid_by: {type: array, items: {type: string}, description: "The ids of those payments, or of the ten largest."}
        since_ms: {type: integer, description: When it came onto that list.}
    Time: {type: string, description: "An RFC 3339 time, or a date, which means its first moment in UTC."}
    SearchPage:
      type: object
      required: [payouts, next]
      properties:
        payouts: {type: array, items: {$ref: "#/components/schemas/PayoutEvent"}}
        next: {type: [string, "null"]}
        until: {$ref: "#/components/schemas/Time"}
        kept_from: {$ref: "#/components/schemas/Time"}
    OpenPage:
      type: object
      required: [items, next, totals, until, closed, complete]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/PayoutEvent"}}
        next: {type: [string, "null"]}
        totals:
          type: array
          description: Of the whole list.
          items: {type: object, required: [bank, currency, count, rest_minor], properties: {bank: {type: string}, currency: {type: string}, count: {type: integer}, rest_minor: {type: integer}, may_be_paid_minor: {type: integer}}}
        until: {$ref: "#/components/schemas/Time"}
        closed: {type: boolean}
        complete: {type: boolean}
        kept_from: {$ref: "#/components/schemas/Time"}
        entry_lost: {type: boolean}
    BatchTotalsPage:
      type: object
      required: [batches, next, until, complete]
      properties:
        batches:
          type: array
          items: {type: object, required: [name, logged_at_ms, totals], properties: {name: {type: string}, logged_at_ms: {type: integer}, totals: {type: array, items: {$ref: "#/components/schemas/Total"}}}}
        next: {type: [string, "null"]}
        until: {$ref: "#/components/schemas/Time"}
        complete: {type: boolean}
        kept_from: {$ref: "#/components/schemas/Time"}
        entry_lost: {type: boolean}
    Totals:
      type: object
      required: [totals, until, closed]
      properties:
        totals: {type: array, items: {$ref: "#/components/schemas/Total"}}
        until: {$ref: "#/components/schemas/Time"}
        closed: {type: boolean}
    Total:
      type: object
      required: [bank, currency, kind, outcome, count, amount_minor]
      properties:
        bank: {type: string}
        currency: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        outcome: {$ref: "#/components/schemas/Outcome"}
        count: {type: integer}
        amount_minor: {type: integer}
    ExportPage:
      type: object
      required: [rows, next, more, until, closed]
      properties:
        rows: {type: array, items: {type: object, description: records.md lists the columns.}}
        next: {type: string}
        more: {type: boolean}
        until: {$ref: "#/components/schemas/Time"}
        closed: {type: boolean}
    DecisionResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/DecisionResult"}}
    DecisionResult:
      description: "`issued` has the lane, slot, window and receipt. api.md explains each reason."
      type: object
      required: [status]
      properties:
        status: {enum: [issued, pending, refused, retry, unknown]}
        id: {type: string}
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        window: {$ref: "#/components/schemas/Count"}
        receipt: {anyOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/PublicPart"}], description: "Only the public part while it is `pending`."}
        needs_person: {type: boolean}
        reason: {enum: [invalid, id_conflict, batch_closed, over_limit, in_batch, cancelled, over_ref, already_replaced, not_replaceable, no_window, suspended, overloaded, no_leader, disk_low, awaiting_ref, leader_changed, key_missing]}
        detail: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
        second_receipt: {$ref: "#/components/schemas/Receipt", description: "From the crooked log only."}
    ObjectStores:
      type: object
      required: [version, stores, drop_local_copies, former, places]
      properties:
        version: {type: integer}
        stores: {type: array, items: {type: string}}
        drop_local_copies: {type: boolean}
        former: {type: array, items: {type: string}}
        places:
          type: array
          items:
            type: object
            required: [place, lacking]
            properties:
              place: {type: string, description: "`local`, or a store's number from 1"}
              lacking: {type: integer}
              failure: {type: string}
    Lanes:
      type: object
      required: [paused, sealed, issuing, lanes]
      properties:
        paused: {type: boolean}
        sealed: {type: boolean}
        issuing: {type: boolean}
        lanes: {type: array, items: {$ref: "#/components/schemas/LaneState"}}
    LaneState:
      type: object
      required: [lane, leader, paused, sealed, obstacle]
      properties:
        lane: {$ref: "#/components/schemas/Count"}
        leader: {type: string}
        paused: {type: boolean}
        sealed: {type: boolean}
        copied: {type: boolean, description: "It is sealed, and a watch is known to have its whole journal."}
        obstacle: {type: string, description: "Why it issues nothing, or empty."}
        counts_from: {$ref: "#/components/schemas/Count", description: "No demand can name the seal of an earlier window."}
    Keys:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
    KeyedVerdict:
      type: object
      required: [status]
      properties:
        status: {enum: [executed, pending, rejected, no_funds, returned, not_seen]}
        code: {type: string}
        detail: {type: string}
    BankReturns:
      type: object
      required: [references, next]
      properties:
        references: {type: array, items: {type: string}}
        next: {type: string}
    KeyTerms:
      type: object
      additionalProperties: false
      required: [bank]
      properties:
        bank: {type: string}
        key_life_ms: {$ref: "#/components/schemas/Count"}
        requests_per_second: {$ref: "#/components/schemas/Count"}
        settle_ms: {$ref: "#/components/schemas/Count"}
        look_up_lag_ms: {$ref: "#/components/schemas/Count"}
        funded: {type: boolean}
    KeyCounts:
      type: object
      required: [requests, limited]
      properties:
        requests: {$ref: "#/components/schemas/Count"}
        limited: {$ref: "#/components/schemas/Count"}
    PaymentResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/PaymentResult"}}
    PaymentResult:
      description: payments.md explains each status and reason.
      type: object
      required: [status]
      properties:
        status: {enum: [executed, already_spent, in_doubt, cancelled, barred, refused, retry], description: "Only a log answers barred: no decision had the id, and now none can."}
        outcome: {enum: [at_bank, recorded], description: "With in_doubt: the bank has accepted it and not settled it. With executed or already_spent: no money moved."}
        attempt: {type: string, description: "With in_doubt: the attempt that was made for this caller."}
        reference: {type: string, description: "As on the bank statement."}
        spendable: {type: boolean, description: "Issue a payment anew only when this is false."}
        bank_code: {type: string, description: "With bank_rejected: the bank's own code, if it gave one."}
        reason: {enum: [invalid_receipt, outside_window, not_in_log, slot_conflict, wrong_bank, bank_rejected, cancelled, parked, awaiting_audit, stale_status, suspended, ledger_unreachable, bank_down, overloaded]}
        detail: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
    PaymentState:
      type: object
      required: [status, lane, slot, reference]
      properties:
        status: {enum: [unclaimed, in_doubt, executed, bank_rejected, cancelled]}
        outcome: {enum: [at_bank, recorded], description: "With in_doubt, at_bank means that it is being handed over, or the bank has it. With executed, recorded means that no money moved."}
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        reference: {type: string}
        spendable: {type: boolean}
    Banks:
      type: object
      required: [banks]
      properties:
        banks: {type: array, items: {$ref: "#/components/schemas/ServedBank"}}
    ServedBank:
      type: object
      required: [bank, condition, kinds, can_fence, waits_for_seal]
      properties:
        bank: {type: string}
        condition: {enum: [up, slow, down]}
        kinds: {type: array, items: {$ref: "#/components/schemas/Kind"}}
        can_fence: {type: boolean}
        waits_for_seal: {type: boolean}
    BankPayments:
      type: object
      required: [payments, next]
      properties:
        payments: {type: array, items: {$ref: "#/components/schemas/BankPayment"}}
        next: {$ref: "#/components/schemas/Count"}
    BankPayment:
      type: object
      required: [slot, status]
      properties:
        slot: {$ref: "#/components/schemas/Count"}
        status: {enum: [executed, bank_rejected, in_doubt]}
        returned: {type: boolean, description: "All of it came back."}
        returned_minor: {$ref: "#/components/schemas/Count"}
        return_may_be_lost: {type: boolean, description: "It was executed, and is `in_doubt` because a rollback may have lost its return."}
    Doubts:
      type: object
      required: [doubts, more]
      properties:
        doubts: {type: array, items: {$ref: "#/components/schemas/Doubt"}}
        more: {type: boolean}
    Doubt:
      type: object
      required: [reference, bank, lane, slot, age_ms, attempt]
      properties:
        reference: {type: string}
        bank: {type: string}
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        age_ms: {$ref: "#/components/schemas/Count"}
        attempt: {$ref: "#/components/schemas/Attempt"}
        came_back: {type: boolean, description: "It was executed, and its return is in doubt: after a rollback, or since its bank lists one like a return that was undone. Record that again, or undo it."}
    Ruling:
      type: object
      additionalProperties: false
      required: [attempt, outcome]
      properties:
        attempt: {$ref: "#/components/schemas/Attempt"}
        outcome: {enum: [executed, rejected, not_executed]}
        overrule_bank: {type: boolean, description: "With rejected: record it though the bank is silent or has the transfer pending."}
        gone_gateway: {type: string, description: "The gateway that claimed the payment, if its machine has restarted or is off for good. Only a bank with neither fences nor lasting keys needs it."}
    PaymentReport:
      type: object
      required: [outcome]
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        returned_minor: {type: integer, minimum: 1, description: "With paid: the part that came back."}
        bank_code: {type: string, description: "The bank's own code for a rejection or a return."}
    Return:
      type: object
      additionalProperties: false
      required: [returned]
      properties:
        returned: {type: boolean, description: "False takes back all that was recorded."}
        seen: {$ref: "#/components/schemas/Seen"}
        unless_undone: {type: boolean, description: "True changes nothing if a return of this payment was ever taken back."}
        bank_code: {type: string}
        part:
          description: >-
            Leave it out if all of the money came back. Parts from one source add up, and the largest source's sum counts.
            If a source gives an id again, the larger amount stands.
          type: object
          additionalProperties: false
          required: [source, id, amount_minor, paid_minor]
          properties:
            source: {enum: [bank, statement, person]}
            id: {type: string, description: "At most 256 bytes."}
            amount_minor: {type: integer, minimum: 1}
            paid_minor: {type: integer, minimum: 1, description: "The payment's own amount. Another gets 400, and a gateway that cannot read it from the log answers 503."}
    Seen: {type: string, description: "How far a shard of the ledger had got. It is empty until the upgrade to 0.6.0 is finished."}
    ReturnState:
      type: object
      required: [reference, outcome]
      properties:
        seen: {$ref: "#/components/schemas/Seen", description: "Only in the answer to a GET."}
        reference: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        returned_minor: {$ref: "#/components/schemas/Count"}
        bank_code: {type: string}
    ReturnChanges:
      type: object
      required: [changes, next, more]
      properties:
        changes:
          type: array
          items:
            type: object
            required: [number, slot, outcome]
            properties:
              number: {$ref: "#/components/schemas/Count"}
              slot: {$ref: "#/components/schemas/Count"}
              outcome: {enum: [paid, returned]}
              returned_minor: {$ref: "#/components/schemas/Count"}
              bank_code: {type: string}
              execution_only: {type: boolean, description: "The news is only that it was executed, which undoes no return."}
        next: {type: string}
        more: {type: boolean, description: "Whether others are already waiting."}
    SlotAddress:
      type: object
      additionalProperties: false
      required: [lane, slot]
      properties:
        lane: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
    ProofResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/ProofResult"}}
    ProofResult:
      type: object
      required: [status]
      properties:
        status: {enum: [sealed, refused, retry]}
        leaf: {$ref: "#/components/schemas/Bytes"}
        void: {type: boolean}
        path: {type: array, items: {$ref: "#/components/schemas/Bytes"}, description: "Leaf first."}
        tree_size: {$ref: "#/components/schemas/Count"}
        checkpoint: {type: string, description: "A C2SP signed note."}
        reason: {enum: [invalid, not_sealed, unavailable]}
        detail: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
    Consistency:
      type: object
      required: [path]
      properties:
        path: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
    StatementRequest:
      type: object
      additionalProperties: false
      required: [token]
      properties:
        token: {$ref: "#/components/schemas/Bytes", description: "The look-up token, which the passbook gives."}
        lane: {$ref: "#/components/schemas/Count"}
        from_ordinal: {type: integer, minimum: 1}
        limit: {$ref: "#/components/schemas/Count", description: "1,000 at most."}
    StatementPage:
      type: object
      required: [page, lane, lanes, count, entries]
      properties:
        page: {$ref: "#/components/schemas/Bytes", description: "A StatementPage. It alone is evidence; the other fields are hints."}
        lane: {$ref: "#/components/schemas/Count"}
        lanes: {$ref: "#/components/schemas/Count"}
        count: {$ref: "#/components/schemas/Count"}
        entries: {$ref: "#/components/schemas/Count"}
        next_ordinal: {$ref: "#/components/schemas/Count", description: "Absent on the last page."}
    CensusRequest:
      type: object
      additionalProperties: false
      required: [token]
      properties:
        token: {$ref: "#/components/schemas/Bytes"}
        lane: {$ref: "#/components/schemas/Count"}
        windows: {$ref: "#/components/schemas/Count", description: "How many windows to count, from the first. All, if absent."}
        from_slot: {$ref: "#/components/schemas/Count"}
        from_ordinal: {type: integer, minimum: 1}
        limit: {$ref: "#/components/schemas/Count", description: "How many leaves to list: none if absent, 1,000 at most."}
    Census:
      type: object
      required: [census, page, lane, windows, leaves, misnumbered]
      properties:
        census: {$ref: "#/components/schemas/Bytes", description: "A WatchWord<Census>. The numbers below repeat it."}
        page: {$ref: "#/components/schemas/Bytes", description: "A StatementPage with no count. It may be short, and is empty after the last leaf."}
        lane: {$ref: "#/components/schemas/Count"}
        windows: {$ref: "#/components/schemas/Count", description: "Fewer than asked while the watch is behind."}
        leaves: {$ref: "#/components/schemas/Count"}
        misnumbered: {$ref: "#/components/schemas/Count"}
    SignedOutcomesRequest:
      type: object
      additionalProperties: false
      required: [token, slots]
      properties:
        token: {$ref: "#/components/schemas/Bytes"}
        lane: {$ref: "#/components/schemas/Count"}
        slots: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Count"}}
    SignedOutcomes:
      type: object
      required: [proof, lane, height, outcomes]
      properties:
        proof: {$ref: "#/components/schemas/Bytes", description: "A WatchWord<Outcomes>. It alone is evidence."}
        lane: {$ref: "#/components/schemas/Count"}
        height: {$ref: "#/components/schemas/Count"}
        outcomes:
          type: array
          items:
            type: object
            required: [slot, outcome]
            properties:
              slot: {$ref: "#/components/schemas/Count"}
              outcome: {enum: [paid, recorded, at_bank, not_sent, in_doubt, cancelled, rejected, returned, unknown]}
    Status:
      type: object
      required: [fingerprint, height, time_ms, utc_ms, block_hash, signing_key, standing, bond, bond_number, convictions, open_demands, lanes, certificate]
      properties:
        fingerprint: {type: string}
        height: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        utc_ms: {$ref: "#/components/schemas/Count"}
        block_hash: {$ref: "#/components/schemas/Bytes"}
        signing_key: {$ref: "#/components/schemas/Bytes"}
        level: {type: integer, description: "Of the board's rules, on this node's word. Release 0.2.0 leaves it out."}
        standing: {enum: [active, suspended]}
        bond: {$ref: "#/components/schemas/Count"}
        bond_number: {$ref: "#/components/schemas/Count"}
        convictions: {$ref: "#/components/schemas/Count"}
        open_demands: {$ref: "#/components/schemas/Count"}
        lanes: {type: array, items: {$ref: "#/components/schemas/LaneStatus"}}
        certificate: {$ref: "#/components/schemas/Bytes"}
    LaneStatus:
      type: object
      required: [lane, reserved_windows, sealed_windows, decisions, open, counts_root, checkpoint]
      properties:
        lane: {$ref: "#/components/schemas/Count"}
        reserved_windows: {$ref: "#/components/schemas/Count"}
        sealed_windows: {$ref: "#/components/schemas/Count"}
        decisions: {$ref: "#/components/schemas/Count"}
        open: {type: array, items: {$ref: "#/components/schemas/Window"}}
        counts_root: {$ref: "#/components/schemas/Bytes"}
        checkpoint: {type: string, description: "A C2SP signed note."}
    Funds:
      type: object
      required: [time_ms, standing, bond, bond_number, minimum_bond, burned, total, balances, certificate]
      properties:
        time_ms: {$ref: "#/components/schemas/Count"}
        standing: {enum: [active, suspended]}
        bond: {$ref: "#/components/schemas/Count"}
        bond_number: {$ref: "#/components/schemas/Count"}
        minimum_bond: {$ref: "#/components/schemas/Count"}
        burned: {$ref: "#/components/schemas/Count"}
        total: {$ref: "#/components/schemas/Count"}
        withdrawable_at_ms: {$ref: "#/components/schemas/Count"}
        balances: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        certificate: {$ref: "#/components/schemas/Bytes"}
    Window:
      description: A sealed window also has the times of its seal, `used`, its roots and a proof.
      type: object
      required: [lane, window, first_slot, size, reserved_at_ms, deadline_ms, bond_number, block_hash, signing_key]
      properties:
        lane: {$ref: "#/components/schemas/Count"}
        window: {$ref: "#/components/schemas/Count"}
        first_slot: {$ref: "#/components/schemas/Count"}
        size: {$ref: "#/components/schemas/Count"}
        reserved_at_ms: {$ref: "#/components/schemas/Count"}
        deadline_ms: {$ref: "#/components/schemas/Count"}
        bond_number: {$ref: "#/components/schemas/Count"}
        block_hash: {$ref: "#/components/schemas/Bytes"}
        signing_key: {$ref: "#/components/schemas/Bytes"}
        sealed_at_ms: {$ref: "#/components/schemas/Count"}
        sealed_utc_ms: {$ref: "#/components/schemas/Count"}
        used: {$ref: "#/components/schemas/Count"}
        root: {$ref: "#/components/schemas/Bytes"}
        counts_root: {$ref: "#/components/schemas/Bytes"}
        proof: {$ref: "#/components/schemas/Bytes"}
        certificate: {$ref: "#/components/schemas/Bytes"}
    Convictions:
      type: object
      required: [convictions, next, total, certificate]
      properties:
        convictions: {type: array, items: {$ref: "#/components/schemas/Conviction"}}
        next: {$ref: "#/components/schemas/Count"}
        total: {$ref: "#/components/schemas/Count"}
        certificate: {$ref: "#/components/schemas/Bytes"}
    Conviction:
      type: object
      required: [offence, index, lane, window, bond_number, forfeited, height, time_ms, utc_ms, reporter, evidence, proof]
      properties:
        offence: {$ref: "#/components/schemas/Offence"}
        index: {$ref: "#/components/schemas/Count"}
        lane: {$ref: "#/components/schemas/Count"}
        window: {$ref: "#/components/schemas/Count"}
        bond_number: {$ref: "#/components/schemas/Count"}
        forfeited: {$ref: "#/components/schemas/Count"}
        height: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        utc_ms: {$ref: "#/components/schemas/Count"}
        reporter: {type: [string, "null"]}
        evidence: {$ref: "#/components/schemas/Bytes"}
        proof: {$ref: "#/components/schemas/Bytes"}
    Blocks:
      type: object
      required: [blocks, first_kept, next, certificate]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
        first_kept: {$ref: "#/components/schemas/Count"}
        next: {$ref: "#/components/schemas/Count"}
        certificate: {$ref: "#/components/schemas/Bytes"}
    Block:
      type: object
      required: [height, time_ms, utc_ms, items, kind, raw, prev, hash]
      properties:
        height: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        utc_ms: {$ref: "#/components/schemas/Count"}
        items: {$ref: "#/components/schemas/Count"}
        kind: {enum: [empty, windows, orders, evidence, answers, demands, foundings, amendments, marks, complaints]}
        raw: {$ref: "#/components/schemas/Bytes"}
        prev: {$ref: "#/components/schemas/Bytes"}
        hash: {$ref: "#/components/schemas/Bytes"}
    OpenDemands:
      type: object
      required: [demands, next, certificate]
      properties:
        demands: {type: array, items: {$ref: "#/components/schemas/OpenDemand"}}
        next: {$ref: "#/components/schemas/Count"}
        certificate: {$ref: "#/components/schemas/Bytes"}
    OpenDemand:
      type: object
      required: [demand, lane, window, deadline_ms, deadline_height, overdue, raw]
      properties:
        demand: {$ref: "#/components/schemas/Bytes", description: "Its id."}
        lane: {$ref: "#/components/schemas/Count"}
        window: {$ref: "#/components/schemas/Count"}
        deadline_ms: {$ref: "#/components/schemas/Count"}
        deadline_height: {$ref: "#/components/schemas/Count"}
        overdue: {type: boolean}
        raw: {$ref: "#/components/schemas/Bytes"}
    Demand:
      description: >-
        An inclusion demand is a `receipt`. An entry demand is a `lane`, `tag` and `ordinal`, with a
        `receipt` of that tag. A range demand is a `lane`, `first_slot` and `count`, and needs a board
        account, which signs any kind with `account`, `expires_at_ms` and `signature`.
      type: object
      additionalProperties: false
      properties:
        receipt: {$ref: "#/components/schemas/PublicPart"}
        lane: {$ref: "#/components/schemas/Count"}
        tag: {$ref: "#/components/schemas/Bytes"}
        ordinal: {$ref: "#/components/schemas/Count"}
        sealed_windows: {$ref: "#/components/schemas/Count", description: "The least number of seals that a count must cover. Raise it to ask again."}
        seal: {$ref: "#/components/schemas/Count", description: "In place of `sealed_windows`, and only for a board account: the window as of whose seal the answer must be."}
        first_slot: {$ref: "#/components/schemas/Count"}
        count: {$ref: "#/components/schemas/Count"}
        demand: {$ref: "#/components/schemas/Bytes", description: "An encoded Demand, in place of the fields that describe it."}
        account: {type: string}
        expires_at_ms: {$ref: "#/components/schemas/Count"}
        signature: {$ref: "#/components/schemas/Bytes"}
    Retirements:
      type: object
      required: [version, retirements]
      properties:
        version: {type: integer}
        retirements:
          type: array
          items:
            type: object
            required: [party, certificates_from, signature]
            properties:
              party: {type: string}
              certificates_from: {type: integer, description: "The earliest start of a certificate that still counts, in seconds since 1970"}
              signature: {type: string, contentEncoding: base64, description: "SHA256withECDSA under the party's authority, of four lines: `tallyway retirement 1`, the fingerprint, the party and that time"}
    EvidenceRequest:
      type: object
      additionalProperties: false
      required: [evidence]
      properties:
        evidence: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Evidence"}}
        reporter: {type: string, description: "The board account that gets the reward."}
    Evidence:
      description: >-
        `missed_seal` takes `lane` and `window`; `missed_demand` a demand's id as `demand`, or its
        `receipt`; `double_receipt` and `ordinal_misuse` two `receipts`; `receipt_outside_window`,
        `malformed_leaf` and, for an unused slot, `receipt_contradicts_seal` a `receipt`. Any offence
        takes the encoded `evidence`.
      type: object
      additionalProperties: false
      properties:
        offence: {$ref: "#/components/schemas/Offence"}
        lane: {$ref: "#/components/schemas/Count"}
        window: {$ref: "#/components/schemas/Count"}
        demand: {$ref: "#/components/schemas/Bytes"}
        receipt: {$ref: "#/components/schemas/PublicPart"}
        receipts: {type: array, items: {$ref: "#/components/schemas/PublicPart"}}
        evidence: {$ref: "#/components/schemas/Bytes"}
        reporter: {type: string}
    BoardResults:
      type: object
      required: [results, certificate]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Progress"}}
        certificate: {$ref: "#/components/schemas/Bytes"}
    Progress:
      description: >-
        `queued` is not filed yet. `open` has the `demand` id and its deadline. `answered` has the
        `window`, and a `leaf` with its `path` or a `count`. `convicted` has a Conviction's fields.
      type: object
      required: [status]
      properties:
        status: {enum: [queued, open, answered, convicted, refused, retry, unknown]}
        demand: {$ref: "#/components/schemas/Bytes"}
        filed_at_ms: {$ref: "#/components/schemas/Count"}
        deadline_ms: {$ref: "#/components/schemas/Count"}
        lane: {$ref: "#/components/schemas/Count"}
        window: {$ref: "#/components/schemas/Count"}
        slot: {$ref: "#/components/schemas/Count"}
        count: {$ref: "#/components/schemas/Count"}
        window_root: {$ref: "#/components/schemas/Bytes"}
        leaf: {$ref: "#/components/schemas/Bytes"}
        path: {type: array, items: {$ref: "#/components/schemas/Bytes"}, description: "20 hashes, from the leaf to the window's root."}
        answer: {$ref: "#/components/schemas/Bytes", description: "The encoded Answer to an entry or range demand."}
        offence: {$ref: "#/components/schemas/Offence"}
        index: {$ref: "#/components/schemas/Count"}
        bond_number: {$ref: "#/components/schemas/Count"}
        forfeited: {$ref: "#/components/schemas/Count"}
        height: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        utc_ms: {$ref: "#/components/schemas/Count"}
        reporter: {type: [string, "null"]}
        evidence: {$ref: "#/components/schemas/Bytes"}
        proof: {$ref: "#/components/schemas/Bytes"}
        progress: {$ref: "#/components/schemas/Bytes", description: "From a watch, the encoded Progress."}
        reason: {enum: [invalid_receipt, groundless, overloaded, not_certified]}
        detail: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
    Audit:
      type: object
      required: [key, lanes]
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        lanes: {type: array, items: {$ref: "#/components/schemas/LaneAudit"}}
        fork: {$ref: "#/components/schemas/Fork"}
    LaneAudit:
      type: object
      required: [lane, mirrored_windows, audited_windows]
      properties:
        lane: {$ref: "#/components/schemas/Count"}
        sealed_windows: {$ref: "#/components/schemas/Count", description: "Sealed on the board."}
        mirrored_windows: {$ref: "#/components/schemas/Count", description: "Copied, rebuilt and synced, whether or not they passed."}
        lacks_entries: {type: boolean, description: "It has gone past entries that nobody gave it, or cannot read old history from its own disk or stores."}
        lacks_objects: {type: boolean, description: "It cannot read old history from its own disk or stores."}
        counts_from: {$ref: "#/components/schemas/Count", description: "It cannot answer a demand that names the seal of an earlier window."}
        counts_differ: {type: boolean, description: "Its newest counts are not the sealed ones, so it cannot answer a demand for a count."}
        hears_board: {type: boolean}
        delivers: {type: boolean, description: "This process holds the lane, delivers its entries on a complaint, and keeps its counts for as long as the board says."}
        audited_windows: {$ref: "#/components/schemas/Count", description: "Spanned by the vouch."}
        lag_ms: {$ref: "#/components/schemas/Count", description: "How long, in board time, the oldest sealed window has waited for a vouch."}
        stopped_at_window: {$ref: "#/components/schemas/Count", description: "Present while a wrong root stops the vouching."}
        vouch: {$ref: "#/components/schemas/Vouch"}
    Vouch:
      type: object
      required: [window, root, counts_root, signed, excluded]
      properties:
        window: {$ref: "#/components/schemas/Count"}
        root: {$ref: "#/components/schemas/Bytes"}
        counts_root: {$ref: "#/components/schemas/Bytes"}
        signed: {$ref: "#/components/schemas/Bytes"}
        excluded: {type: array, items: {type: array, items: {$ref: "#/components/schemas/Count"}}, description: "Pairs of a first and a last window."}
    Fork:
      type: object
      required: [height, double_signers, certificates]
      properties:
        height: {$ref: "#/components/schemas/Count"}
        double_signers: {type: array, items: {type: string}}
        certificates: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
        records: {type: array, items: {$ref: "#/components/schemas/Bytes"}, description: "A window's proven record under the first certificate, and perhaps under the second, if the certificates alone do not show the fork."}
    Cleared:
      type: object
      required: [was_stopped]
      properties:
        was_stopped: {type: boolean}
    Genesis:
      type: object
      required: [genesis]
      properties:
        genesis: {$ref: "#/components/schemas/Bytes"}
    Parties:
      type: object
      required: [parties]
      properties:
        parties: {type: array, items: {$ref: "#/components/schemas/Party"}}
        last_certificate: {$ref: "#/components/schemas/Bytes", description: "The newest that this watch has had from the board, however old."}
    Party:
      type: object
      required: [name, ready, leader]
      properties:
        name: {type: string}
        ready: {type: boolean}
        leader: {type: boolean}
        answers: {type: boolean, description: "True also for a node that is not ready, if it says so."}
    Members:
      type: object
      required: [voters, learners]
      properties:
        voters: {type: array, items: {type: string}}
        learners: {type: array, items: {type: string}}
    MemberRequest:
      type: object
      additionalProperties: false
      required: [node]
      properties:
        node: {type: string}
    ShardState:
      type: object
      required: [leader]
      properties:
        leader: {type: boolean}
        state: {enum: [serving, waiting, rolled_back]}
        still_since: {type: string, description: "An opaque value, given once the shard may be resumed: its mark on the board has stood still for 16 s, so no other copy of it is paying."}
        may_lack_freezes: {type: boolean, description: "A rollback may have lost a freeze, so it grants nothing until a person has checked."}
        may_lack_cancellations: {type: boolean, description: "The last rollback may have lost a cancellation, so a ruling of `not_executed` cancels any slot that was blocked after it."}
    RecoverRequest:
      type: object
      additionalProperties: false
      required: [force]
      properties:
        force: {type: boolean}
    Change:
      type: object
      required: [status, detail]
      properties:
        status: {enum: [done, waiting, refused]}
        detail: {type: string}
    Transfers:
      type: object
      required: [transfers, next]
      properties:
        transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        next: {$ref: "#/components/schemas/Count"}
    Transfer:
      description: What the bank was told, exactly as it came.
      type: object
      required: [reference, bank, id, currency, account, kind, amount_minor]
      properties:
        reference: {type: string}
        bank: {type: string}
        id: {type: string}
        currency: {type: string}
        account: {type: string}
        kind: {type: string}
        amount_minor: {type: integer}
    Fault:
      description: The bank takes `bank` and `mode`, and the crooked log `cheat` and `id`.
      type: object
      properties:
        bank: {type: string}
        mode: {enum: [up, down, slow, lose_replies]}
        median_ms: {type: integer}
        p98_ms: {type: integer}
        cheat: {enum: [void_receipted, alter_leaf, double_receipt, outside_window, skip_seal, ignore_demands, hide_entry, undercount, reuse_ordinal, withhold_data, decoy_evidence]}
        id: {type: string}
        status: {enum: [armed]}
    BankUp:
      type: object
      required: [status]
      properties:
        status: {enum: [up]}
        median_ms: {type: integer}
        p98_ms: {type: integer}
    HandOver:
      type: object
      required: [reference, attempt, id, currency, account, kind, amount_minor]
      properties:
        reference: {type: string}
        attempt: {$ref: "#/components/schemas/Attempt"}
        id: {type: string}
        currency: {type: string}
        account: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        amount_minor: {$ref: "#/components/schemas/Count"}
        payee_name: {type: string}
    Enquiry:
      type: object
      required: [attempts, fence]
      properties:
        attempts: {type: array, items: {$ref: "#/components/schemas/AttemptId"}}
        fence: {type: boolean}
    AttemptId:
      type: object
      required: [reference, attempt]
      properties:
        reference: {type: string}
        attempt: {$ref: "#/components/schemas/Attempt"}
    Verdicts:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Verdict"}}
    Verdict:
      type: object
      required: [status]
      properties:
        status: {enum: [executed, rejected, pending, fenced, not_seen]}
