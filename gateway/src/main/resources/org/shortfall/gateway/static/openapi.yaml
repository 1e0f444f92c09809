openapi: 3.1.0
info:
  title: Shortfall
  version: "1"
  description: >-
    Any node answers for any account. Decimals are strings and times are RFC 3339. The admin role may make every call.
servers:
  - url: /
security:
  - bearer: []
paths:
  /v1/fills:
    post:
      operationId: saveFills
      summary: "Save fills (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Fill"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/busts:
    post:
      operationId: saveBusts
      summary: "Undo numbered fills, restating each (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Bust"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/corrections:
    post:
      operationId: saveCorrections
      summary: "Correct numbered fills, restating each (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Correction"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/executions:
    post:
      operationId: saveExecutions
      summary: "Save fills with text identities (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Execution"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/execution-busts:
    post:
      operationId: saveExecutionBusts
      summary: "Undo fills with text identities (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/ExecutionBust"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/execution-corrections:
    post:
      operationId: saveExecutionCorrections
      summary: "Correct fills with text identities (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/ExecutionCorrection"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cash:
    post:
      operationId: saveCash
      summary: "Save deposits and withdrawals (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Cash"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: "The API tokens, revoked ones too (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        roles: {$ref: "#/components/schemas/Roles"}
                        state: {type: string, enum: [active, revoked, partial, expired]}
                        expires: {type: string, format: date-time}
                        scope:
                          type: [object, "null"]
                          description: Null for a token from before there were scopes. One with the role fills or prices counts as revoked 30 days after the upgrade at the latest.
                          properties:
                            sources: {type: array, items: {type: string}}
                            feeds: {type: array, items: {type: string}}
                            accounts: {type: array, items: {type: string}, description: Absent for a firm-wide token.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: issueToken
      summary: "Issue an API token under a name that none has had (role admin)"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, roles]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                roles: {$ref: "#/components/schemas/Roles"}
                sources: {type: array, items: {type: string}, description: "The only sources that it may use and close. A name that ends in * stands for all that start so."}
                feeds: {type: array, items: {type: string}, description: The only feeds that it may price.}
                accounts: {type: array, minItems: 1, items: {type: string}, description: "The only accounts that it may see and change. By default, all."}
                expires: {type: string, format: date-time, description: "When it stops working. By default, never."}
      responses:
        "200":
          description: The secret, which can't be shown again
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, secret: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: "Revoke an API token for good (role admin)"
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Every node but those listed refuses the token already
          content:
            application/json:
              schema:
                type: object
                properties:
                  status: {type: string, enum: [revoked]}
                  unconfirmed_nodes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{source}/close:
    post:
      operationId: closeSource
      summary: "Forget a numbering and refuse it from now on (role fills)"
      parameters:
        - {name: source, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/prices:
    post:
      operationId: publishPrices
      summary: "Give this site a feed's next message (role prices)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/FeedMessage"}
      responses:
        "200":
          description: Accepted
        "409":
          description: This site may have missed a message. Send an image.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/marks:
    post:
      operationId: setMarks
      summary: "Set marks, saying nothing about a feed being live (role prices)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Mark"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: findAccounts
      summary: "The names of accounts, the best match first (role read)"
      parameters:
        - {name: matching, in: query, description: "Only names that hold this text, in either case", schema: {type: string}}
        - {name: limit, in: query, description: "At most this many", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                allOf: [{$ref: "#/components/schemas/Envelope"}]
                required: [names, total, token]
                properties:
                  names: {type: array, items: {$ref: "#/components/schemas/Name"}}
                  total: {type: integer, format: int64}
                  token: {type: string}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: defineAccounts
      summary: "Define accounts or change their method (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Account"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/positions:
    post:
      operationId: openPositions
      summary: "Bring in opening positions (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Position"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/scenarios:
    post:
      operationId: setScenarios
      summary: "Set options' scenario vectors (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Scenarios"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules:
    post:
      operationId: setSchedules
      summary: "Replace each house schedule that the rows name, whole. Each row has the result of its schedule (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 250000
              items:
                type: object
                required: [schedule]
                additionalProperties: false
                properties:
                  schedule: {type: string}
                  instrument: {type: string}
                  class: {type: string}
                  label: {type: string}
                  long_rate: {$ref: "#/components/schemas/Decimal"}
                  short_rate: {$ref: "#/components/schemas/Decimal"}
                  option_rate: {$ref: "#/components/schemas/Decimal"}
                  move_down: {$ref: "#/components/schemas/Decimal"}
                  move_up: {$ref: "#/components/schemas/Decimal"}
                  addon_rate: {$ref: "#/components/schemas/Decimal"}
                  addon_above: {$ref: "#/components/schemas/Decimal"}
                  minimum_equity: {$ref: "#/components/schemas/Decimal"}
                  stated_at: {type: string, format: date-time}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/span:
    post:
      operationId: loadSpanFile
      summary: "Put a clearing house's SPAN file in force, whole (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
        - {name: rate_class, in: query, description: "The rate class to charge. By default the maintenance class, if that is clear", schema: {type: integer}}
        - {name: valid_through, in: query, description: "The last day on which it is not overdue. By default the weekday after its business date", schema: {type: string, format: date}}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, description: "SPAN's XML format 4.00, zipped or not"}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits:
    post:
      operationId: splitStocks
      summary: "Split stocks at a stated time (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Split"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/adjustments:
    post:
      operationId: adjustOptions
      summary: "State options' new terms after a corporate action (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/OptionAdjustment"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/symbol-changes:
    post:
      operationId: changeSymbols
      summary: "Give instruments new symbols, and keep the old ones as aliases (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/SymbolChange"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/aliases:
    post:
      operationId: addAliases
      summary: "Let inputs and ticks name instruments in other ways (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Alias"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dividends:
    post:
      operationId: payDividends
      summary: "Pay dividends or coupons to whoever holds at the ex time (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Dividend"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/exercises:
    post:
      operationId: bookExercises
      summary: "Exercise long options by delivery (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Delivery"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/assignments:
    post:
      operationId: bookAssignments
      summary: "Assign short options by delivery (role fills)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Delivery"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/expiries:
    post:
      operationId: expireInstruments
      summary: "Close instruments into cash: expiries, redemptions and cash mergers (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Expiry"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/overrides:
    post:
      operationId: overridePrices
      summary: "Replace marks with an operator's prices until they are released (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Override"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/releases:
    post:
      operationId: releasePrices
      summary: "End overrides, so that the latest ticks apply (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Release"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/unbooked-reports:
    post:
      operationId: reportUnbooked
      summary: "Flag accounts whose trades were reported and could not be booked (role fills)"
      description: "A row with no account opens the gap rejected-SOURCE, which flags every account that may trade on the source."
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/UnbookedReport"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dismissals:
    post:
      operationId: dismiss
      summary: "Drop inputs from suspense, or end doubts on accounts (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Dismissal"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bookings:
    post:
      operationId: book
      summary: "Book inputs that a cut-off holds back in suspense (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/LateBooking"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/confirmations:
    post:
      operationId: confirmPrices
      summary: "Trust suspect marks, unless they jumped after stated_at (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Release"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions:
    get:
      operationId: listActions
      summary: "Splits, dividends, aliases, expiries and standing overrides, for each shard (role read)"
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Actions"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/instruments:
    post:
      operationId: defineInstruments
      summary: "Define instruments or change their terms (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Instrument"}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "422": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listInstruments
      summary: "The current terms (role read)"
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    get:
      operationId: getAnswer
      summary: "An account's answer (role read)"
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/detail:
    get:
      operationId: getDetail
      summary: "The answer with a page each of its positions, charges and books, the largest first (role read)"
      parameters:
        - $ref: "#/components/parameters/account"
        - {name: matching, in: query, description: "Only those whose instrument, book or rule holds this text, in either case. The counts are of those", schema: {type: string}}
        - {name: offset, in: query, description: "Skip this many of each", schema: {type: integer, minimum: 0, maximum: 1000000000, default: 0}}
        - {name: limit, in: query, description: "At most this many", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Detail"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/why:
    get:
      operationId: getMovement
      summary: "Why the answer moved between two times or positions (role read)"
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Movement"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/activity:
    get:
      operationId: getActivity
      summary: "The fills and cash that were journaled between two times or positions (role read)"
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: limit, in: query, description: "The latest so many", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/what-if:
    post:
      operationId: whatIf
      summary: "The margin after proposed fills, cash or prices. It changes nothing (role read)"
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Supposition"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Forecast"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/stress:
    post:
      operationId: stress
      summary: "Every account under a shock to prices, worst first. It changes nothing (role read)"
      parameters:
        - {name: limit, in: query, description: "At most this many", schema: {type: integer, minimum: 0, maximum: 1000000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      requestBody:
        required: true
        description: With stock_move and prices only
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Supposition"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Stress"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/instruments/{instrument}/exposure:
    get:
      operationId: getExposure
      summary: "Who holds an instrument or options on it, largest first (role read)"
      parameters:
        - {name: instrument, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: limit, in: query, description: "At most this many", schema: {type: integer, minimum: 0, maximum: 1000000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Exposure"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/doubts:
    get:
      operationId: listDoubts
      summary: "Open doubts, the largest first, and the accounts that they flag, with this site's own (role read)"
      parameters:
        - {name: limit, in: query, description: "For each shard", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - {name: holders, in: query, description: "How many accounts to name for each doubt", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Doubts"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/suspense:
    get:
      operationId: listSuspense
      summary: "The oldest saved inputs that wait for a name to be defined (role read)"
      parameters:
        - {name: limit, in: query, description: "For each shard", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspense"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shortfalls:
    get:
      operationId: listShortfalls
      summary: "Accounts in shortfall, worst first (role read)"
      parameters:
        - {name: within, in: query, description: "Also those whose excess is under this share of their requirement", schema: {type: number, minimum: 0, examples: [0.05]}}
        - {name: offset, in: query, description: "Skip this many", schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: "At most this many", schema: {type: integer, minimum: 0, maximum: 100000, default: 100}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AnswerList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shortfalls/stream:
    get:
      operationId: followShortfalls
      summary: "Server-sent events as accounts enter and leave shortfall (role read)"
      parameters:
        - {name: Last-Event-ID, in: header, description: "Resume after this event, from any site", schema: {type: string}}
        - {name: updates, in: query, description: "Also an update event when a shortfall has changed by this share", schema: {type: number, minimum: 0, examples: [0.1]}}
        - {name: last_event_id, in: query, description: "The same as the header", schema: {type: string}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: Events named list, enter, leave, update, flag, heartbeat, gap and error, each with JSON data
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/answers/stream:
    get:
      operationId: followAnswers
      summary: "Server-sent events with the answers of accounts as they trade (role read)"
      parameters:
        - {name: Last-Event-ID, in: header, description: "Begin with the accounts that have changed since this event or read token", schema: {type: string}}
        - {name: last_event_id, in: query, description: "The same as the header", schema: {type: string}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: Events named answers and error, each with JSON data
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    get:
      operationId: export
      summary: "Every account's answer, each shard's at one position (role read)"
      parameters:
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AnswerList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export/positions:
    get:
      operationId: exportPositions
      summary: "Every position, each shard's at one position (role read)"
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PositionList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export/cash:
    get:
      operationId: exportCash
      summary: "Every balance, each shard's at one position (role read)"
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/BalanceList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/reconcile:
    post:
      operationId: reconcile
      summary: "Compare a statement with the accounts that it names (role read)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}
      responses:
        "200":
          description: The breaks, if any
          content: {application/json: {schema: {$ref: "#/components/schemas/Breaks"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/reconcile/apply:
    post:
      operationId: applyStatement
      summary: "Book a statement's breaks, once (role admin)"
      parameters:
        - $ref: "#/components/parameters/after"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}
      responses:
        "200":
          description: The breaks, if any
          content: {application/json: {schema: {$ref: "#/components/schemas/Breaks"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: "Where the nodes are. Unlike the status, it needs no firm-wide token (role read)"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [name, site, shard, url]
                      properties:
                        name: {$ref: "#/components/schemas/Name"}
                        site: {$ref: "#/components/schemas/Name"}
                        shard: {type: integer, format: int64}
                        url: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: "What every node says of itself (role read)"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: "Prometheus metrics (role read)"
      responses:
        "200":
          description: OK
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: "Whether the process is up"
      security: []
      responses:
        "200":
          description: OK
        default: {$ref: "#/components/responses/Error"}
  /readyz/fix:
    get:
      operationId: getFixReadiness
      summary: "Whether each of this node's FIX sessions is booking, or has logged out"
      security: []
      responses:
        "200":
          description: OK
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: "Whether this node has caught up and is in touch with a leader"
      description: "The body lists the node's FIX sessions. Its status is degraded if one is stuck or dropped, or, with a reason, if the shard refuses inputs for lack of heap or disk."
      security: []
      responses:
        "200":
          description: OK
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    at: {name: at, in: query, description: "As of a position, an RFC 3339 time, or so many s, m, h or d ago", schema: {type: string, examples: ["1042", "2027-03-19T14:32:00-04:00", 5m]}}
    from: {name: from, in: query, required: true, description: "The start, in any form that at takes", schema: {type: string}}
    to: {name: to, in: query, description: "The end", schema: {type: string, default: now}}
    account: {name: account, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    after:
      name: after
      in: query
      description: Tokens from earlier replies. A read is no older than any of them, and the reply's token covers them.
      schema: {type: array, items: {type: string}}
    stale:
      name: stale
      in: query
      description: If the leader is needed and can't be reached, answer anyway, marked stale and with no promise of order.
      schema: {type: string, enum: [ok]}
  responses:
    Error:
      description: >-
        A 4xx call changed nothing. After a 503, an input's outcome is unknown: send it again, anywhere.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Saved:
      description: Every row is durable at two sites
      content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
    Refused:
      description: Some rows can never be applied. The results say which, and the others are saved.
      content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
  schemas:
    Name: {type: string, minLength: 1, maxLength: 128}
    Roles: {type: array, items: {type: string, enum: [read, fills, prices, admin]}}
    Decimal: {type: string, description: At most 8 decimals, examples: ["-37.63"]}
    Fill:
      type: object
      additionalProperties: false
      required: [source, sequence, account, instrument, quantity, price]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        account: {$ref: "#/components/schemas/Name"}
        book: {type: string}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        side: {type: string, enum: [buy, sell], description: Signs an unsigned quantity}
        price: {$ref: "#/components/schemas/Decimal"}
        time: {type: string, format: date-time}
    Bust:
      type: object
      additionalProperties: false
      required: [source, sequence, fill_sequence, account, instrument, quantity, price, fill_time]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        fill_sequence: {type: integer, format: int64}
        account: {$ref: "#/components/schemas/Name"}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        side: {type: string, enum: [buy, sell], description: Signs an unsigned quantity}
        price: {$ref: "#/components/schemas/Decimal"}
        fill_time: {type: string, format: date-time}
        time: {type: string, format: date-time, description: "When it was made. Without it, an account whose statement has the trade is flagged"}
        fill_source: {$ref: "#/components/schemas/Name"}
        book: {type: string}
    Correction:
      type: object
      additionalProperties: false
      required: [source, sequence, fill_sequence, account, instrument, quantity, price, fill_time, new_quantity, new_price]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        fill_sequence: {type: integer, format: int64}
        account: {$ref: "#/components/schemas/Name"}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        side: {type: string, enum: [buy, sell], description: Signs an unsigned quantity}
        price: {$ref: "#/components/schemas/Decimal"}
        fill_time: {type: string, format: date-time}
        time: {type: string, format: date-time, description: "When it was made. Without it, an account whose statement has the trade is flagged"}
        new_quantity: {type: integer, format: int64}
        new_price: {$ref: "#/components/schemas/Decimal"}
        fill_source: {$ref: "#/components/schemas/Name"}
        book: {type: string}
    Execution:
      type: object
      additionalProperties: false
      required: [source, trade_date, exec_id, account, side, instrument, quantity, price]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        trade_date: {type: string, format: date}
        exec_id: {$ref: "#/components/schemas/Name"}
        account: {$ref: "#/components/schemas/Name"}
        side: {type: string, enum: [buy, sell]}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        price: {$ref: "#/components/schemas/Decimal"}
        book: {type: string}
        time: {type: string, format: date-time}
    ExecutionBust:
      type: object
      additionalProperties: false
      required: [source, trade_date, exec_id, account, side, ref_exec_id]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        trade_date: {type: string, format: date}
        exec_id: {$ref: "#/components/schemas/Name"}
        account: {$ref: "#/components/schemas/Name"}
        side: {type: string, enum: [buy, sell]}
        ref_exec_id: {$ref: "#/components/schemas/Name"}
        time: {type: string, format: date-time, description: "When it was made. Without it, an account whose statement has the trade is flagged"}
    ExecutionCorrection:
      type: object
      additionalProperties: false
      required: [source, trade_date, exec_id, account, side, ref_exec_id, quantity, price]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        trade_date: {type: string, format: date}
        exec_id: {$ref: "#/components/schemas/Name"}
        account: {$ref: "#/components/schemas/Name"}
        side: {type: string, enum: [buy, sell]}
        ref_exec_id: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        price: {$ref: "#/components/schemas/Decimal"}
        instrument: {$ref: "#/components/schemas/Name"}
        time: {type: string, format: date-time}
    Cash:
      type: object
      additionalProperties: false
      required: [source, sequence, account, amount]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        account: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/Decimal"}
        side: {type: string, enum: [credit, debit], description: Signs an unsigned amount}
        currency: {$ref: "#/components/schemas/Name"}
        time: {type: string, format: date-time, description: "Places it before or after a statement's cut-off. Without it, an account that has one is flagged"}
        purpose: {type: string, enum: [deposit, withdrawal, transfer, interest, fee], description: "Without it, an account that is owed a dividend is flagged until the movement is sent again with it. Leave the payments of dividends out"}
    Split:
      type: object
      additionalProperties: false
      required: [source, sequence, instrument, new_shares, old_shares, effective]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        instrument: {$ref: "#/components/schemas/Name"}
        new_shares: {type: integer, format: int64}
        old_shares: {type: integer, format: int64}
        effective: {type: string, description: "An RFC 3339 time, or a date such as 2027-02-10 (UTC) or 2027-02-10-05:00, by which executions' trade dates are then placed"}
    OptionAdjustment:
      type: object
      additionalProperties: false
      description: >-
        New terms for an option, or for a future on a stock. A term that is left out is kept. `old_price` and `price` go together,
        and say from which settlement price to which a future's positions are carried
      required: [instrument]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        new_symbol: {$ref: "#/components/schemas/Name"}
        strike: {$ref: "#/components/schemas/Decimal"}
        multiplier: {$ref: "#/components/schemas/Decimal"}
        deliverable: {$ref: "#/components/schemas/Decimal"}
        old_price: {$ref: "#/components/schemas/Decimal"}
        price: {$ref: "#/components/schemas/Decimal"}
        effective: {type: string, description: "An RFC 3339 time, or a date such as 2027-02-10 (UTC) or 2027-02-10-05:00, by which executions' trade dates are then placed"}
    SymbolChange:
      type: object
      additionalProperties: false
      required: [instrument, new_symbol]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        new_symbol: {$ref: "#/components/schemas/Name"}
        effective: {type: string, description: "An RFC 3339 time, or a date such as 2027-02-10 (UTC) or 2027-02-10-05:00, by which executions' trade dates are then placed"}
        type:
          type: string
          enum: [rename, merger]
          description: Needed if the new symbol is defined as a stock of its own, and has other terms or the old one has split
    Alias:
      type: object
      additionalProperties: false
      required: [instrument, alias]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        alias: {$ref: "#/components/schemas/Name"}
        effective: {type: string, description: "An RFC 3339 time, or a date such as 2027-02-10 (UTC) or 2027-02-10-05:00, by which executions' trade dates are then placed"}
    Dividend:
      type: object
      additionalProperties: false
      required: [source, sequence, instrument, amount, ex_time]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        instrument: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/Decimal"}
        ex_time: {type: string, description: "An RFC 3339 time, or a date such as 2027-02-10 (UTC) or 2027-02-10-05:00, by which executions' trade dates are then placed"}
        type: {type: string, enum: [regular, cash, special], description: "Without it, the options on the stock are flagged until the dividend is sent again with it"}
        pay_date: {type: string, description: "A date, meaning its noon in UTC, or a time. Statements from then on include the cash. Without it, the holders' statements are held back"}
    Delivery:
      type: object
      additionalProperties: false
      required: [source, sequence, account, instrument, quantity]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        account: {$ref: "#/components/schemas/Name"}
        book: {type: string}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        time: {type: string, format: date-time}
    Expiry:
      type: object
      additionalProperties: false
      required: [instrument, price]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Decimal"}
        underlying_price: {$ref: "#/components/schemas/Decimal", description: "For an option, the underlying's fixing. It is needed unless the underlying's closing mark gives exactly this price, and always for an index option at or in the money"}
    Override:
      type: object
      additionalProperties: false
      required: [instrument, price, operator, reason]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Decimal"}
        operator: {$ref: "#/components/schemas/Name"}
        reason: {$ref: "#/components/schemas/Name"}
        stated_at: {$ref: "#/components/schemas/StatedAt"}
        good_until: {$ref: "#/components/schemas/GoodUntil"}
    UnbookedReport:
      type: object
      additionalProperties: false
      required: [source, cause]
      properties:
        source: {$ref: "#/components/schemas/Name"}
        trade_date: {type: string, format: date}
        exec_id: {$ref: "#/components/schemas/Name"}
        account: {$ref: "#/components/schemas/Name"}
        side: {type: string, enum: [buy, sell]}
        instrument: {$ref: "#/components/schemas/Name"}
        cause: {$ref: "#/components/schemas/Name"}
    LateBooking:
      type: object
      additionalProperties: false
      required: [account, position, operator, reason]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        position: {type: integer, format: int64}
        operator: {$ref: "#/components/schemas/Name"}
        reason: {$ref: "#/components/schemas/Name"}
    Dismissal:
      type: object
      additionalProperties: false
      description: Either account and position, as /v1/doubts gives them, or the instrument whose terms or scenarios wait, or a drop copy's gap
      required: [operator, reason]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        position: {type: integer, format: int64}
        terms: {$ref: "#/components/schemas/Name"}
        scenarios: {$ref: "#/components/schemas/Name"}
        gap: {$ref: "#/components/schemas/Name"}
        stated_at: {type: string, format: date-time, description: "Required with gap: when you saw it. A gap that has opened or grown since stays open"}
        operator: {$ref: "#/components/schemas/Name"}
        reason: {$ref: "#/components/schemas/Name"}
    Release:
      type: object
      additionalProperties: false
      required: [instrument, operator, reason]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        operator: {$ref: "#/components/schemas/Name"}
        reason: {$ref: "#/components/schemas/Name"}
        stated_at: {$ref: "#/components/schemas/StatedAt"}
    GoodUntil:
      type: string
      format: date-time
      description: Until when a price that is set by hand counts as fresh. Without it, the price's holders are stale at once
    StatedAt:
      type: string
      format: date-time
      description: >-
        The time as of which the row is right. A row needs it to change what is stored, and a confirmation always does.
        The latest statement of each field stands, so keep the time when sending a row again
    Actions:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      additionalProperties: false
      required: [splits, expiries, overrides, dividends, aliases, token]
      properties:
        dividends:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer, format: int64}
              source: {$ref: "#/components/schemas/Name"}
              sequence: {type: integer, format: int64}
              instrument: {$ref: "#/components/schemas/Name"}
              amount: {$ref: "#/components/schemas/Decimal"}
              ex_time: {type: string, format: date-time}
              type: {type: [string, "null"], description: "regular or special"}
              pay_date: {type: [string, "null"], format: date-time}
              paid: {type: boolean}
        aliases:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer, format: int64}
              instrument: {$ref: "#/components/schemas/Name"}
              alias: {$ref: "#/components/schemas/Name"}
        splits:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer, format: int64}
              source: {$ref: "#/components/schemas/Name"}
              sequence: {type: integer, format: int64}
              instrument: {$ref: "#/components/schemas/Name"}
              new_shares: {type: integer, format: int64}
              old_shares: {type: integer, format: int64}
              effective: {type: string, format: date-time}
              in_effect: {type: boolean}
        expiries:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer, format: int64}
              instrument: {$ref: "#/components/schemas/Name"}
              price: {$ref: "#/components/schemas/Decimal"}
        overrides:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer, format: int64}
              instrument: {$ref: "#/components/schemas/Name"}
              price: {$ref: "#/components/schemas/Decimal"}
              market_price: {$ref: "#/components/schemas/Decimal"}
              operator: {$ref: "#/components/schemas/Name"}
              reason: {$ref: "#/components/schemas/Name"}
              time: {type: string, format: date-time}
              good_until: {$ref: "#/components/schemas/GoodUntil"}
        token: {type: string}
    Mark:
      type: object
      additionalProperties: false
      required: [instrument, price]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Decimal"}
        time: {type: string, format: date-time}
        good_until: {$ref: "#/components/schemas/GoodUntil"}
    Tick:
      type: object
      additionalProperties: false
      required: [instrument, price, time]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Decimal"}
        time: {type: string, format: date-time}
    FeedMessage:
      type: object
      additionalProperties: false
      required: [sequence, time]
      properties:
        feed: {$ref: "#/components/schemas/Name"}
        sequence: {type: integer, format: int64}
        image: {type: boolean}
        time: {type: string, format: date-time}
        ticks: {type: array, items: {$ref: "#/components/schemas/Tick"}}
    Account:
      type: object
      additionalProperties: false
      required: [account]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        method: {type: string, enum: [rules, portfolio]}
        cash: {$ref: "#/components/schemas/Decimal"}
        house_multiplier: {$ref: "#/components/schemas/Decimal"}
        schedule: {type: string, description: "A house schedule that is loaded, or none"}
        stated_at: {$ref: "#/components/schemas/StatedAt"}
        as_of: {type: string, description: "The cut-off of the account's opening. An RFC 3339 time, or a date such as 2027-01-07 (UTC) or 2027-01-07-05:00"}
        complete: {type: boolean, default: false, description: "This call is the last part of the account's opening. Until one is, a new account that has opening cash, a cut-off or positions is half_loaded"}
    Position:
      type: object
      additionalProperties: false
      required: [account, instrument, quantity]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        book: {type: string}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {type: integer, format: int64}
        side: {type: string, enum: [long, short], description: Signs an unsigned quantity}
        price: {$ref: "#/components/schemas/Decimal", description: The price at which a future is carried. Required for one}
        as_of: {type: string, description: "The cut-off of the account's opening. Not in a statement. An RFC 3339 time, or a date such as 2027-01-07 (UTC) or 2027-01-07-05:00"}
        complete: {type: boolean, default: false, description: "This call is the last part of the account's opening. Until one is, a new account that has opening cash, a cut-off or positions is half_loaded"}
    Balance:
      type: object
      required: [account, amount]
      additionalProperties: false
      properties:
        account: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/Decimal", description: With the futures' gains up to their prices}
        currency: {type: string, default: USD}
    IncompleteAccounts:
      type: object
      required: [incomplete, incomplete_accounts]
      properties:
        incomplete: {type: boolean}
        incomplete_accounts:
          type: array
          items:
            type: object
            required: [account, reasons]
            properties:
              account: {type: string}
              reasons: {type: array, items: {$ref: "#/components/schemas/Reason"}}
    PositionList:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}, {$ref: "#/components/schemas/IncompleteAccounts"}]
      required: [positions, tags, token]
      properties:
        positions: {type: array, items: {$ref: "#/components/schemas/Position"}}
        tags: {type: array, items: {$ref: "#/components/schemas/Tag"}}
        token: {type: string}
    BalanceList:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}, {$ref: "#/components/schemas/IncompleteAccounts"}]
      required: [cash, tags, token]
      properties:
        cash: {type: array, items: {$ref: "#/components/schemas/Balance"}}
        tags: {type: array, items: {$ref: "#/components/schemas/Tag"}}
        token: {type: string}
    Statement:
      type: object
      additionalProperties: false
      properties:
        positions:
          type: array
          maxItems: 250000
          description: Books are compared one by one if any row has that field, and are otherwise added up
          items: {$ref: "#/components/schemas/Position"}
        cash: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Balance"}}
        as_of: {type: string, description: "The cut-off. Required to book, and otherwise now by default. An RFC 3339 time, or a date such as 2027-01-07 (UTC) or 2027-01-07-05:00"}
        positions_only: {type: boolean, default: false, description: Lets an account with no balance be adjusted}
        operator: {$ref: "#/components/schemas/Name", description: Required to book}
        reason: {$ref: "#/components/schemas/Name", description: Required to book}
    Breaks:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [as_of, breaks, held_back, unpaid_dividends, token]
      properties:
        as_of: {type: string, format: date-time}
        unpaid_dividends:
          type: array
          description: The accounts that are held back because they are owed a dividend with no pay_date
          items: {$ref: "#/components/schemas/Name"}
        held_back:
          type: array
          description: The accounts whose breaks are not booked, as a later bust or correction, or a dividend with no pay_date, may explain part of them
          items: {$ref: "#/components/schemas/Name"}
        breaks:
          type: array
          items:
            type: object
            required: [account, book, instrument, currency, booked, stated, difference]
            properties:
              account: {$ref: "#/components/schemas/Name"}
              book: {type: string}
              instrument: {type: string, description: Empty for a balance}
              currency: {type: string, description: Empty for a position}
              booked: {type: string}
              stated: {type: string}
              difference: {type: string}
        token: {type: string}
    Scenarios:
      type: object
      additionalProperties: false
      required: [instrument, down5, down4, down3, down2, down1, up1, up2, up3, up4, up5]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        down5: {$ref: "#/components/schemas/Decimal"}
        down4: {$ref: "#/components/schemas/Decimal"}
        down3: {$ref: "#/components/schemas/Decimal"}
        down2: {$ref: "#/components/schemas/Decimal"}
        down1: {$ref: "#/components/schemas/Decimal"}
        up1: {$ref: "#/components/schemas/Decimal"}
        up2: {$ref: "#/components/schemas/Decimal"}
        up3: {$ref: "#/components/schemas/Decimal"}
        up4: {$ref: "#/components/schemas/Decimal"}
        up5: {$ref: "#/components/schemas/Decimal"}
        underlying_price:
          $ref: "#/components/schemas/Decimal"
          description: The underlying's price that the gains are from. A row without it is refused
        stated_at: {$ref: "#/components/schemas/StatedAt"}
    Instrument:
      type: object
      additionalProperties: false
      description: A field that is left out keeps its value. A new instrument needs kind and price
      required: [instrument]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        kind: {type: string, enum: [stock, bond, future, call, put, fx, index]}
        price: {$ref: "#/components/schemas/Decimal"}
        multiplier: {$ref: "#/components/schemas/Decimal"}
        deliverable: {$ref: "#/components/schemas/Decimal"}
        underlying: {$ref: "#/components/schemas/Name"}
        strike: {$ref: "#/components/schemas/Decimal"}
        expiry: {type: string, format: date}
        contract_margin: {$ref: "#/components/schemas/Decimal"}
        long_rate: {$ref: "#/components/schemas/Decimal"}
        short_rate: {$ref: "#/components/schemas/Decimal"}
        option_rate: {$ref: "#/components/schemas/Decimal"}
        move_down: {$ref: "#/components/schemas/Decimal"}
        move_up: {$ref: "#/components/schemas/Decimal"}
        liquid_quantity: {type: integer, format: int64}
        addon_rate: {$ref: "#/components/schemas/Decimal"}
        max_move: {$ref: "#/components/schemas/Decimal"}
        leverage: {$ref: "#/components/schemas/Decimal"}
        class: {$ref: "#/components/schemas/Name"}
        group: {$ref: "#/components/schemas/Name"}
        offset: {$ref: "#/components/schemas/Decimal"}
        spread_margin: {$ref: "#/components/schemas/Decimal"}
        volatility: {$ref: "#/components/schemas/Decimal"}
        interest_rate: {$ref: "#/components/schemas/Decimal"}
        yield: {$ref: "#/components/schemas/Decimal"}
        settles: {type: string, enum: [am, pm], description: "Needed for an index option, unless its OSI root implies it"}
        style: {type: string, enum: [american, european]}
        expires_at: {type: string, format: date-time}
        good_until: {$ref: "#/components/schemas/GoodUntil"}
        max_quiet: {$ref: "#/components/schemas/Decimal"}
        span_series: {type: [string, "null"], description: "EXCHANGE:PRODUCT:PERIOD in a SPAN file, or none"}
        label: {type: [string, "null"], description: "What house schedules call it, or none"}
        currency: {$ref: "#/components/schemas/Name"}
        feed: {$ref: "#/components/schemas/Name"}
        stated_at: {$ref: "#/components/schemas/StatedAt"}
    Result:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [saved, duplicate, conflict, refused]}
        reason: {type: string}
    Results:
      type: object
      required: [results, token]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        token: {type: string}
        error: {type: string}
        row: {type: integer, format: int64}
    Time: {type: string, format: date-time, description: "When a position was journaled. A list has the earliest of its tags'."}
    Tag:
      type: object
      required: [shard, position, epoch, time]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        shard: {type: integer, format: int64}
        position: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
    Envelope:
      type: object
      required: [stale, reasons, token]
      properties:
        tags: {type: array, items: {$ref: "#/components/schemas/Tag"}, description: "In a reply about every shard, how far each that answered had come"}
        stale: {type: boolean}
        reasons: {type: array, items: {$ref: "#/components/schemas/Reason"}}
        partial_shards: {type: array, items: {type: integer}, description: "Shards that are left out, or spoke through a node that is out of touch. Absent if there are none."}
        token: {type: string}
    Margin:
      type: object
      required: [equity, requirement, excess, shortfall]
      properties:
        equity: {$ref: "#/components/schemas/Decimal"}
        requirement: {$ref: "#/components/schemas/Decimal"}
        excess: {$ref: "#/components/schemas/Decimal"}
        shortfall: {$ref: "#/components/schemas/Decimal"}
        incomplete: {type: boolean}
        overridden: {type: boolean}
        reasons: {type: array, items: {$ref: "#/components/schemas/Reason"}}
    Reason:
      type: object
      required: [reason, flag, message]
      properties:
        reason:
          type: string
          description: >-
            Such as late_feed, never_priced, old_price, quiet_price, late_tick, out_of_touch, shard_behind, shard_full, fills_waiting, shard_silent, past, slow_call, suspense,
            rejected_report, conflict, unchecked_bust, suspect_fill, suspect_mark, awaited_delivery, no_model_price or unsettled_expiry. Later releases may add more.
        flag: {type: string, enum: [stale, incomplete, note], description: "A note sets no flag. The only one is hand_price, which dates a price set by hand."}
        instrument: {type: string}
        feed: {type: string}
        input: {type: string, description: The report or other input in doubt}
        message: {type: string, description: All of it in one line. The wording may change.}
    Doubts:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [doubts, total, tags, token]
      properties:
        doubts:
          type: array
          items:
            type: object
            allOf: [{$ref: "#/components/schemas/Reason"}]
            required: [shard, holders, holder_count]
            properties:
              shard: {type: integer, format: int64, description: "For a doubt on an instrument or a feed, which is listed once, the first shard that has it"}
              position: {type: integer, format: int64, description: "Where it was raised, as a dismissal names it. Absent for a site's own doubt."}
              account: {type: string, description: For a doubt on an account. Empty for a report that named none.}
              holders: {type: array, items: {$ref: "#/components/schemas/Name"}}
              holder_count: {type: integer, format: int64}
              at_stake: {$ref: "#/components/schemas/Decimal", description: "For a suspect mark: how far its holders' equity would move at the trusted price, in USD. For a suspect fill: how far it moved its account's"}
              trusted_price: {$ref: "#/components/schemas/Decimal"}
              short_if_trusted:
                type: array
                description: The holders that would be short with every suspect mark at its trusted price, worst first
                items:
                  type: object
                  required: [account, shortfall]
                  properties:
                    account: {$ref: "#/components/schemas/Name"}
                    shortfall: {$ref: "#/components/schemas/Decimal"}
              short_if_trusted_count: {type: integer, format: int64}
        total: {type: integer, format: int64}
        tags: {type: array, items: {$ref: "#/components/schemas/Tag"}}
        token: {type: string}
    Answer:
      type: object
      required: [account, equity, requirement, excess, shortfall, shard, position, epoch, price_age_ms, stale, incomplete, overridden, reasons, time]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        account: {$ref: "#/components/schemas/Name"}
        equity: {$ref: "#/components/schemas/Decimal"}
        requirement: {$ref: "#/components/schemas/Decimal"}
        excess: {$ref: "#/components/schemas/Decimal"}
        shortfall: {$ref: "#/components/schemas/Decimal"}
        shard: {type: integer, format: int64}
        position: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        price_age_ms: {type: integer, description: An upper bound. 2147483647 if it is not known.}
        stale: {type: boolean}
        incomplete: {type: boolean}
        overridden: {type: boolean}
        reasons: {type: array, items: {$ref: "#/components/schemas/Reason"}}
        token: {type: string}
    AnswerList:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [accounts, total, tags, price_age_ms, stale, incomplete, reasons, token, time]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        accounts: {type: array, items: {$ref: "#/components/schemas/Answer"}}
        total: {type: integer, format: int64}
        tags: {type: array, items: {$ref: "#/components/schemas/Tag"}}
        price_age_ms: {type: integer, description: An upper bound. 2147483647 if it is not known.}
        stale: {type: boolean}
        incomplete: {type: boolean, description: "Whether any account is, listed or not"}
        reasons: {type: array, items: {$ref: "#/components/schemas/Reason"}}
        doubtful: {type: array, items: {$ref: "#/components/schemas/Answer"}, description: "Flagged accounts that are not in shortfall, least excess first. In an exposure, those whose doubts may hide a holding. Not in an export."}
        doubtful_total: {type: integer, format: int64}
        next_offset: {type: integer, format: int64}
        token: {type: string}
    Detail:
      type: object
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [method, cash, book_count, books, position_count, positions, charge_count, charges]
      properties:
        method: {type: string, enum: [rules, portfolio]}
        cash: {type: object, additionalProperties: {$ref: "#/components/schemas/Decimal"}}
        books: {type: array, items: {$ref: "#/components/schemas/Book"}}
        book_count: {type: integer, format: int64}
        charge_count: {type: integer, format: int64}
        position_count: {type: integer, format: int64}
        positions: {type: array, items: {$ref: "#/components/schemas/Holding"}}
        charges: {type: array, items: {$ref: "#/components/schemas/Charge"}}
        stakes:
          type: array
          description: The suspect marks that it uses, the largest first
          items:
            type: object
            required: [instrument, message, trusted_price, at_stake]
            properties:
              instrument: {$ref: "#/components/schemas/Name"}
              message: {type: string}
              trusted_price: {$ref: "#/components/schemas/Decimal"}
              at_stake: {$ref: "#/components/schemas/Decimal"}
        schedule: {type: [string, "null"], description: Its house schedule}
        regulatory_requirement: {type: [string, "null"], description: "For an account with a schedule, the requirement without that or a house multiplier"}
        if_trusted: {description: Its figures with those marks at their trusted prices, oneOf: [{$ref: "#/components/schemas/Margin"}, {type: "null"}]}
        overridden_marks: {type: array, description: "The instruments that it uses at an operator's price. /v1/actions has their market prices.", items: {$ref: "#/components/schemas/Name"}}
        oldest_manual_price:
          type: [object, "null"]
          description: Of the prices set by hand that the answer uses, if there are any. One that is still the opening price has no time.
          required: [instrument]
          properties:
            instrument: {type: string}
            time: {type: [string, "null"], format: date-time}
    Book:
      type: object
      required: [book, positions, value]
      properties:
        book: {type: string}
        positions: {type: integer, format: int64}
        value: {$ref: "#/components/schemas/Decimal"}
    Holding:
      type: object
      required: [book, instrument, quantity, mark, value, currency]
      properties:
        book: {type: string}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {$ref: "#/components/schemas/Decimal"}
        mark: {$ref: "#/components/schemas/Decimal"}
        value: {$ref: "#/components/schemas/Decimal"}
        currency: {$ref: "#/components/schemas/Name"}
    Charge:
      type: object
      description: A part of the requirement. An account's charges add up to it
      required: [subject, rule, amount, currency, working, leg_count, legs]
      properties:
        subject: {$ref: "#/components/schemas/Name"}
        rule: {type: string, description: "The strategy, such as iron condor, or another kind of charge"}
        amount: {$ref: "#/components/schemas/Decimal"}
        currency: {$ref: "#/components/schemas/Name"}
        worst_scenario: {type: [string, "null"]}
        working: {type: string, description: "How the amount comes about, for a person to read"}
        leg_count: {type: integer}
        legs:
          type: array
          description: As many as the limit, or 24 if that is more
          items: {$ref: "#/components/schemas/Leg"}
    Leg:
      type: object
      description: So much of a net position as a charge takes
      required: [instrument, kind, quantity, mark, value]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        kind: {type: string}
        quantity: {$ref: "#/components/schemas/Decimal"}
        strike: {type: [string, "null"]}
        expiry: {type: [string, "null"], format: date}
        mark: {$ref: "#/components/schemas/Decimal"}
        value: {$ref: "#/components/schemas/Decimal"}
        gain: {type: [string, "null"], description: What the leg gains in the worst scenario}
        basis: {type: [string, "null"], description: "Where an option's gains come from, in words: a supplied vector, or the model and its inputs"}
    Change:
      type: object
      required: [equity, requirement]
      properties:
        equity: {$ref: "#/components/schemas/Decimal"}
        requirement: {$ref: "#/components/schemas/Decimal"}
    Movement:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [account, from, to, before, after, prices, terms, cash, trades, token]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        from: {$ref: "#/components/schemas/Tag"}
        to: {$ref: "#/components/schemas/Tag"}
        before: {$ref: "#/components/schemas/Margin"}
        after: {$ref: "#/components/schemas/Margin"}
        prices: {$ref: "#/components/schemas/Change"}
        terms: {$ref: "#/components/schemas/Change"}
        cash: {$ref: "#/components/schemas/Change"}
        trades: {$ref: "#/components/schemas/Change"}
        instruments: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Mover"}}
        other: {$ref: "#/components/schemas/Change"}
        overridden: {type: boolean, description: An operator's price stood in for a mark at either end. Its effect is part of `prices`}
        overridden_marks: {type: array, items: {$ref: "#/components/schemas/Name"}}
        time: {$ref: "#/components/schemas/Time"}
        token: {type: string}
    Mover:
      type: object
      required: [instrument, equity, requirement, quantity_before, quantity_after]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        equity: {$ref: "#/components/schemas/Decimal"}
        requirement: {$ref: "#/components/schemas/Decimal"}
        quantity_before: {$ref: "#/components/schemas/Decimal"}
        quantity_after: {$ref: "#/components/schemas/Decimal"}
        mark_before: {type: [string, "null"], description: Null if it was not held}
        mark_after: {type: [string, "null"]}
    Activity:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [account, from, to, time, total, items, cash_before, cash_after, token]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        from: {$ref: "#/components/schemas/Tag"}
        to: {$ref: "#/components/schemas/Tag"}
        time: {$ref: "#/components/schemas/Time"}
        total: {type: integer, format: int64}
        items: {type: array, items: {$ref: "#/components/schemas/Booking"}}
        cash_before: {type: object, additionalProperties: {type: string}, description: By currency}
        cash_after: {type: object, additionalProperties: {type: string}}
        token: {type: string}
    Booking:
      type: object
      required: [position, time, kind, amount, currency]
      properties:
        position: {type: integer, format: int64}
        time: {$ref: "#/components/schemas/Time"}
        kind: {type: string, enum: [fill, cash, expiry, dividend, corporate_action, opening]}
        book: {$ref: "#/components/schemas/Name"}
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {$ref: "#/components/schemas/Decimal"}
        price: {$ref: "#/components/schemas/Decimal"}
        amount: {type: string, description: What it added to cash}
        currency: {$ref: "#/components/schemas/Name"}
    Supposition:
      type: object
      additionalProperties: false
      properties:
        stock_move: {$ref: "#/components/schemas/Decimal", description: "Moves every stock, index and future by this share, times its leverage"}
        prices:
          type: array
          items:
            type: object
            required: [instrument, price]
            properties:
              instrument: {$ref: "#/components/schemas/Name"}
              price: {$ref: "#/components/schemas/Decimal"}
        fills:
          type: array
          items:
            type: object
            required: [instrument, quantity]
            properties:
              instrument: {$ref: "#/components/schemas/Name"}
              quantity: {type: integer, format: int64}
              price: {$ref: "#/components/schemas/Decimal"}
        cash:
          type: array
          items:
            type: object
            required: [amount]
            properties:
              amount: {$ref: "#/components/schemas/Decimal"}
              currency: {$ref: "#/components/schemas/Name"}
    Forecast:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [actual, supposed, token]
      properties:
        actual: {$ref: "#/components/schemas/Answer"}
        supposed: {$ref: "#/components/schemas/Margin"}
        without_proposal: {$ref: "#/components/schemas/Answer", description: "The answer as a read gives it, if the proposal brings in prices that the account does not use. Their age counts in actual."}
        token: {type: string}
    Stress:
      allOf:
        - $ref: "#/components/schemas/AnswerList"
        - type: object
          required: [in_shortfall, total_shortfall]
          properties:
            accounts:
              type: array
              description: Each has its figures under the shock
              items: {type: object, required: [actual], properties: {actual: {$ref: "#/components/schemas/Margin"}}}
            in_shortfall: {type: integer, description: "How many accounts would be, listed or not"}
            total_shortfall: {$ref: "#/components/schemas/Decimal"}
    Held:
      type: object
      required: [quantity, value]
      properties:
        instrument: {$ref: "#/components/schemas/Name"}
        quantity: {$ref: "#/components/schemas/Decimal"}
        value: {$ref: "#/components/schemas/Decimal"}
    Exposure:
      allOf:
        - $ref: "#/components/schemas/AnswerList"
        - type: object
          required: [instrument, long, short, net]
          properties:
            instrument: {$ref: "#/components/schemas/Name"}
            accounts:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/Held"
                  - {type: object, required: [options], properties: {options: {type: array, items: {$ref: "#/components/schemas/Held"}}}}
            long: {$ref: "#/components/schemas/Held"}
            short: {$ref: "#/components/schemas/Held"}
            net: {$ref: "#/components/schemas/Held"}
    Suspense:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [items, token]
      properties:
        items:
          type: array
          items:
            type: object
            required: [shard, position, waits_for, type, input]
            properties:
              shard: {type: integer}
              position: {type: integer, format: int64}
              waits_for: {type: string}
              type: {type: string, examples: [fill, cash_movement]}
              input: {type: object}
        token: {type: string}
    Catalogue:
      type: object
      allOf: [{$ref: "#/components/schemas/Envelope"}]
      required: [instruments, token]
      properties:
        instruments: {type: array, items: {$ref: "#/components/schemas/Instrument"}}
        tag: {$ref: "#/components/schemas/Tag"}
        token: {type: string}
    Status:
      type: object
      required: [nodes]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        witnesses:
          type: array
          items:
            type: object
            required: [name, state]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              state: {type: string, enum: [voting, not_voting, down, unknown]}
    Node:
      type: object
      required: [name, site, shard, url, up, shards]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        site: {$ref: "#/components/schemas/Name"}
        shard: {type: integer, format: int64}
        url: {type: string}
        up: {type: boolean}
        shards: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        problem: {type: string}
    Replica:
      type: object
      required: [shard, role, position, epoch, term, verified, serving, explanation]
      properties:
        shard: {type: integer, format: int64}
        role: {type: string, enum: [leader, follower, candidate]}
        position: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        term: {type: integer, format: int64}
        verified: {type: boolean}
        serving: {type: boolean}
        explanation: {type: string}
        version: {type: string, description: The release that the node runs}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        row: {type: integer, format: int64}
