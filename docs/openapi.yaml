openapi: 3.1.0
info:
  title: Tallymark
  version: 0.1.0
  description: >-
    Distributed Datalog whose answers are final. docs/api.md says what each call promises.
    The admin's token may make every call. After a 429, a 503 or no reply, a read, facts, a close or a call with `If-Match` can be sent again, to any node of that role.
servers:
  - url: '{node}'
    variables:
      node: {default: 'http://127.0.0.1:10100', description: A node's url in cluster.json.}
security:
  - token: []
tags:
  - {name: any node}
  - {name: depot, description: At either member of a depot.}
  - {name: programs, description: At any tally node.}
  - {name: fleet, description: At any tally node.}
  - {name: tokens, description: At any tally node.}
  - {name: console, description: At any tally node.}
paths:
  /v1/health:
    get:
      operationId: health
      tags: [any node]
      summary: 'Whether the node can serve'
      security: []
      parameters:
        - {name: for, in: query, description: 'With `ingest`: whether it takes facts, whatever its line does.', schema: {type: string, enum: [ingest]}}
      responses:
        '200':
          description: 'It can.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        '503': {$ref: '#/components/responses/Problem', description: 'It cannot, and says why.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/me:
    get:
      operationId: me
      tags: [any node]
      summary: 'Whom the token stands for'
      description: Takes any token.
      responses:
        '200':
          description: 'Its bearer.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/schema:
    get:
      operationId: schema
      tags: [any node]
      summary: 'The streams and static relations'
      description: Takes any token.
      parameters:
        - {name: confirm, in: query, description: 'Has a depot ask the catalog first.', schema: {type: boolean}}
      responses:
        '200':
          description: 'The schema.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Schema'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: extendSchema
      tags: [fleet]
      summary: 'Add streams, static relations, or columns with defaults'
      description: Takes the admin's token, at a tally node.
      parameters:
        - {name: handover, in: query, description: 'With `false`, a program that can have no new version goes on, and counts rows once if they differ only in an added column.', schema: {type: boolean}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: 'The whole schema.'}}}
      responses:
        '200':
          description: 'The schema as it now is.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Schema'}}}
        '422': {$ref: '#/components/responses/Problem', description: 'It is wrong, does more than add, or would make the totals of a program short. Nothing was changed.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stats:
    get:
      operationId: stats
      tags: [any node]
      summary: 'What this process has sent and used'
      description: Takes the admin's token.
      responses:
        '200':
          description: 'Since it started.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Stats'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stats/closes:
    get:
      operationId: recentCloses
      tags: [any node]
      summary: 'When recent closes passed each step at this node'
      description: Takes the admin's token.
      responses:
        '200':
          description: 'About the last 250 closes, in no order.'
          content: {application/json: {schema: {$ref: '#/components/schemas/RecentCloses'}}}
        default: {$ref: '#/components/responses/Problem'}
  /metrics:
    get:
      operationId: metrics
      tags: [any node]
      summary: 'Metrics, for Prometheus'
      description: Takes a monitor's token.
      responses:
        '200':
          description: 'docs/monitoring.md lists them.'
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/facts/{stream}:
    post:
      operationId: appendFacts
      tags: [depot]
      summary: 'Store facts, all or none'
      description: Takes a scanner's token for this depot, or the depot's own.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: late, in: query, description: 'Whether late facts go into {stream}_late. By default they do if the schema declares the stream `late`.', schema: {enum: [keep, refuse]}}
        - {name: Idempotency-Key, in: header, description: 'Random, and the same for each try of these lines or of some of them. A retry is then told what the first try was, however often the scanner has guessed.', schema: {type: string, minLength: 16, maxLength: 128}}
        - {name: Idempotency-Offset, in: header, description: 'For a reference: how many lines went under the same key before, if a body is sent in parts. Without it, a line that says the same as an earlier one under that key is a repeat.', schema: {type: integer, minimum: 0}}
        - {name: confirm, in: query, description: 'With false, the catalog is not asked about an unknown column. Such lines are refused at once, as `unconfirmed`.', schema: {type: boolean}}
        - {name: offsets, in: query, description: 'The first line then has a source''s Offsets: `after`, which the depot must have, `before`, of which it must have none, and `reached`, which it stores with the facts. An undated line of a reference may then have `_written`, its record''s timestamp in milliseconds.', schema: {enum: [true]}}
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {type: string, description: 'One Row on each line. A fact may have `_salvaged_from`, the depot in whose backup it was. If that is written off, the fact is late, and counts through no lateness.'}}}
      responses:
        '200':
          description: 'They are durable on both members.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Acked'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'That `line` is malformed.'}
        '403': {$ref: '#/components/responses/Problem', description: 'That `line` is another depot''s, or this kind of site does not hold the stream.'}
        '409': {$ref: '#/components/responses/Problem', description: 'The lines in `late` are late, or a reference has other rows for the keys and times of those in `conflicts`.'}
        '412': {$ref: '#/components/responses/Problem', description: 'The depot lacks the offsets in `after`, or has one in `before`.'}
        '413': {$ref: '#/components/responses/Problem', description: 'The body is over 16 MiB.'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: auditFacts
      tags: [depot]
      summary: 'Read the depot''s own facts'
      description: Takes this depot's token.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: current, in: query, description: 'At the office: only each key''s row of a reference, as it is just after the close.', schema: {type: boolean}}
      responses:
        '200':
          description: 'Every fact that was acknowledged before the call and has not expired.'
          content: {application/x-ndjson: {schema: {type: string, description: 'One Row on each line.'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/facts/{stream}/snapshots/{id}:
    post:
      operationId: beginSnapshot
      tags: [depot]
      summary: 'Begin a reference''s snapshot, in the place of any that is still being sent'
      description: Takes the office's token.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: id, in: path, required: true, description: 'Random, such as a UUID, and the same in all calls of one snapshot.', schema: {type: string, minLength: 16, maxLength: 128}}
      responses:
        '200':
          description: 'The snapshot is durable on both members.'
          content: {application/json: {schema: {$ref: '#/components/schemas/ReferenceSnapshot'}}}
        '202':
          description: 'It has begun.'
          content: {application/json: {schema: {$ref: '#/components/schemas/ReferenceSnapshot'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/facts/{stream}/snapshots/{id}/rows:
    post:
      operationId: sendSnapshotRows
      tags: [depot]
      summary: 'Send some of a snapshot''s rows'
      description: Takes the office's token.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: id, in: path, required: true, description: 'Random, such as a UUID, and the same in all calls of one snapshot.', schema: {type: string, minLength: 16, maxLength: 128}}
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: first, in: query, required: true, description: 'How many rows the snapshot has before these. Parts may come in any order, and again.', schema: {type: integer, minimum: 0}}
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {type: string, description: 'One Row on each line, with no clock.'}}}
      responses:
        '200':
          description: 'The snapshot is durable on both members.'
          content: {application/json: {schema: {$ref: '#/components/schemas/ReferenceSnapshot'}}}
        '202':
          description: 'The owner has them. Nothing is stored yet.'
          content: {application/json: {schema: {$ref: '#/components/schemas/ReferenceSnapshot'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'That `line` is malformed, or that `row` has a clock or is a deletion.'}
        '409': {$ref: '#/components/responses/Problem', description: 'A later snapshot has begun.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/facts/{stream}/snapshots/{id}/end:
    post:
      operationId: endSnapshot
      tags: [depot]
      summary: 'Check the snapshot, and store what differs'
      description: Takes the office's token.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: id, in: path, required: true, description: 'Random, such as a UUID, and the same in all calls of one snapshot.', schema: {type: string, minLength: 16, maxLength: 128}}
        - {name: rows, in: query, required: true, description: 'How many rows it has.', schema: {type: integer, minimum: 0}}
      responses:
        '200':
          description: 'The snapshot is durable on both members.'
          content: {application/json: {schema: {$ref: '#/components/schemas/ReferenceSnapshot'}}}
        '202':
          description: 'The office is at work. Ask again.'
          content: {application/json: {schema: {$ref: '#/components/schemas/ReferenceSnapshot'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'That `row` has the key of an earlier one, and other values. Nothing was stored.'}
        '409': {$ref: '#/components/responses/Problem', description: 'A later snapshot has begun.'}
        '410': {$ref: '#/components/responses/Problem', description: 'The owner lacks rows, as a new one does. Send them all again, and the end.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/close:
    post:
      operationId: close
      tags: [depot]
      summary: 'Promise to take no new fact up to a time'
      description: Takes this depot's token, or the admin's with `ahead`. A close for ever takes the admin's too.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Close'}}}
      responses:
        '200':
          description: 'The promise is durable on both members.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Closed'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'It is malformed, or in the future of a wall clock.'}
        '412': {$ref: '#/components/responses/Problem', description: 'The depot lacks the offsets in `after`.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/disclosures:
    get:
      operationId: disclosures
      tags: [depot]
      summary: 'What has left the depot, by program and by author'
      description: Takes the admin's token.
      responses:
        '200':
          description: 'The ledger of the whole site.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Ledger'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/clock:
    get:
      operationId: getClock
      tags: [depot]
      summary: 'How the depot closes, and its time of day'
      description: Takes this depot's token.
      responses:
        '200':
          description: 'The setting in force.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Clock'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: setClock
      tags: [depot]
      summary: 'Have the depot close by the wall clock, or only when told to'
      description: Takes the admin's token.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ClockSetting'}}}
      responses:
        '200':
          description: 'The setting is durable on both members.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Clock'}}}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/sources:
    get:
      operationId: getSources
      tags: [depot]
      summary: 'The id of the topic that each source of this depot reads'
      description: Takes this depot's token.
      responses:
        '200':
          description: 'The ids, by source.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Sources'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: noteSource
      tags: [depot]
      summary: 'Set a source''s note, its offsets or its claims'
      description: Takes this depot's token.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                source: {type: string}
                id: {type: string, description: 'The note of that `source`. An empty one removes it.'}
                offsets: {type: object, description: 'As Offsets, where a null removes its partition.'}
                claims: {type: object, description: 'The stream that each log feeds. A null or an empty name withdraws its claim.'}
      responses:
        '200':
          description: 'The change is durable on both members.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Sources'}}}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/counts/{stream}:
    get:
      operationId: countFacts
      tags: [depot]
      summary: 'Count the depot''s facts afresh, to verify a seal'
      description: Takes an analyst's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: through, in: query, required: true, description: 'The latest clock to count.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: from, in: query, description: 'The `next` of the reply before.', schema: {type: string}}
      responses:
        '200':
          description: 'The count, or only `next` if it needs another call.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Count'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs:
    get:
      operationId: listPrograms
      tags: [programs]
      summary: 'List the programs'
      description: Takes a reader's or an analyst's token.
      responses:
        '200':
          description: 'By name.'
          content: {application/json: {schema: {type: object, required: [programs], properties: {programs: {type: array, items: {anyOf: [{$ref: '#/components/schemas/ProgramSummary'}, {$ref: '#/components/schemas/WithheldProgram'}]}}}}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}:
    put:
      operationId: addProgram
      tags: [programs]
      summary: 'Start a program'
      description: Takes an analyst's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: start, in: query, description: 'It gives the answers that become final after this time: by default now, or the beginning under a manual clock or with `since`.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: readers, in: query, description: 'The groups that may read it, with commas between them.', schema: {type: string}}
        - {name: priority, in: query, description: 'Its lane: `normal` by default. `critical` is for the admin.', schema: {$ref: '#/components/schemas/Priority'}}
        - {name: local_work, in: query, description: 'Where the joins and counts of one depot run. By default the estimates choose, and a replacement keeps the place.', schema: {$ref: '#/components/schemas/LocalWork'}}
        - {name: replace, in: query, description: 'Makes it a new version of the program of that name, from `start` on: by default the earliest time that no subscriber has passed.', schema: {type: boolean}}
        - {name: handover, in: query, description: 'With `false`, nothing catches up on the rows that the earlier versions were waiting on. Only for a replacement.', schema: {type: boolean}}
        - {name: force, in: query, description: 'Adds it even if it is estimated not to fit. For the admin.', schema: {type: boolean}}
        - {name: since, in: query, description: 'Hides the facts before this time, which may change the answers.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: 'Its source.'}}}
      responses:
        '201':
          description: 'It was added.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Program'}}}
        '200':
          description: 'It was replaced, or the same was there already.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Program'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'The name holds another program, or a subscriber is past the `start` of a replacement.'}
        '422': {$ref: '#/components/responses/Problem', description: 'It is refused, with `diagnostics`.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        '428': {$ref: '#/components/responses/Precondition', description: 'The name has held another program, so deleting or replacing this one takes `If-Match`.'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: getProgram
      tags: [programs]
      summary: 'A program, its analysis and its meters'
      description: Takes a reader's or an analyst's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: brief, in: query, description: 'Gives only its entry in the list of programs.', schema: {type: boolean}}
      responses:
        '200':
          description: 'The program, or with `brief` its summary.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {anyOf: [{$ref: '#/components/schemas/Program'}, {$ref: '#/components/schemas/ProgramSummary'}]}}}
        '404': {$ref: '#/components/responses/Precondition', description: 'There is no such program. The tag is for adding one.'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeProgram
      tags: [programs]
      summary: 'Remove a program, with its answers'
      description: Takes its author's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '204':
          description: 'It is gone.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        '428': {$ref: '#/components/responses/Precondition', description: 'The name has held another program, so deleting or replacing this one takes `If-Match`.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/resume:
    post:
      operationId: resumeProgram
      tags: [programs]
      summary: 'Let a suspended program go on from its last progress'
      description: Takes its author's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: quotas, in: query, description: 'Multiplies its quotas. For the admin.', schema: {type: integer, format: int64}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '200':
          description: 'It runs.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ProgramSummary'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/priority:
    put:
      operationId: setPriority
      tags: [programs]
      summary: 'Move a program to another lane'
      description: Takes its author's token, or the admin's for a move into or out of `critical`.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [priority], properties: {priority: {$ref: '#/components/schemas/Priority'}}}}}
      responses:
        '200':
          description: 'It has that priority.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ProgramSummary'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        '422': {$ref: '#/components/responses/Problem', description: 'Facts that it reads have expired.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/versions:
    get:
      operationId: listVersions
      tags: [programs]
      summary: 'The versions of a program, oldest first'
      description: Takes a reader's or an analyst's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'The last 64, or all from the oldest that still runs if those are more.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Versions'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/versions/{number}/restore:
    post:
      operationId: restoreVersion
      tags: [programs]
      summary: 'Replace a program with the source of an earlier version'
      description: Takes its author's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: number, in: path, required: true, schema: {type: integer}}
        - {name: start, in: query, description: 'As for a replacement.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: handover, in: query, description: 'As for a replacement.', schema: {type: boolean}}
        - {name: force, in: query, description: 'As for a replacement.', schema: {type: boolean}}
        - {name: local_work, in: query, description: 'As for a replacement.', schema: {$ref: '#/components/schemas/LocalWork'}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '200':
          description: 'It has a new version.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Program'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program or version.'}
        '409': {$ref: '#/components/responses/Problem', description: 'A subscriber is past that time.'}
        '422': {$ref: '#/components/responses/Problem', description: 'Facts that it reads have expired.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        '428': {$ref: '#/components/responses/Precondition', description: 'The name has held another program, so deleting or replacing this one takes `If-Match`.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/readers:
    get:
      operationId: getReaders
      tags: [tokens]
      summary: 'Who may read a program'
      description: Takes a reader's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'The groups that may read it.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Restriction'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'Nothing has this name.'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: setReaders
      tags: [tokens]
      summary: 'Restrict a program to groups, or open it'
      description: Takes its author's token. That author's importers of it lose the same readers. If others' importers have readers who would be shut out, the reply is 409, with their names in `programs`.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [groups], properties: {groups: {$ref: '#/components/schemas/Groups'}}}}}
      responses:
        '200':
          description: 'The groups that may read it.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Restriction'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'Nothing has this name.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/grants:
    get:
      operationId: listGrants
      tags: [tokens]
      summary: 'The streams and static relations that are restricted'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'By name.'
          content: {application/json: {schema: {type: object, required: [grants], properties: {grants: {type: array, items: {$ref: '#/components/schemas/Restriction'}}}}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/grants/{name}:
    get:
      operationId: getGrant
      tags: [tokens]
      summary: 'Who may read a stream or a static relation'
      description: Takes an analyst's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'The groups that may read it.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Restriction'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'Nothing has this name.'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: setGrant
      tags: [tokens]
      summary: 'Restrict a stream or a static relation to groups, or open it'
      description: Takes the admin's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [groups], properties: {groups: {$ref: '#/components/schemas/Groups'}}}}}
      responses:
        '200':
          description: 'The groups that may read it.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Restriction'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'Nothing has this name.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/modules:
    get:
      operationId: listModules
      tags: [programs]
      summary: 'The modules that programs can import'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'Each with its name, version and author.'
          content: {application/json: {schema: {type: object, required: [modules], properties: {modules: {type: array, items: {$ref: '#/components/schemas/Module'}}}}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/modules/{name}:
    get:
      operationId: getModule
      tags: [programs]
      summary: 'A module, and what imports it'
      description: Takes an analyst's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'Its newest version.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Module'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such module.'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: putModule
      tags: [programs]
      summary: 'Store a module, or its next version'
      description: Takes its author's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: 'Declarations and rules, with no output.'}}}
      responses:
        '200':
          description: 'It has this text now.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Module'}}}
        '201':
          description: 'It is new.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Module'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'There is no room.'}
        '422': {$ref: '#/components/responses/Problem', description: 'See its `diagnostics`.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeModule
      tags: [programs]
      summary: 'Remove a module that nothing imports'
      description: Takes its author's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '204':
          description: 'It is gone.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such module.'}
        '409': {$ref: '#/components/responses/Problem', description: 'A program or a module imports it.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/statics/{name}:
    get:
      operationId: listTables
      tags: [programs]
      summary: 'The tables of a static relation, oldest first'
      description: Takes an analyst's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'The founding table is version 1.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Tables'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such static relation.'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: putTable
      tags: [programs]
      summary: 'Give a static relation a new table, and each program that reads it a new version'
      description: Takes the admin's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: handover, in: query, description: 'With `false`, no reader catches up, and one that lacks the facts to go on is suspended.', schema: {type: boolean}}
        - {name: from, in: query, description: 'It holds for the answers that become final after this time: by default the earliest that no subscriber has passed.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: facts_file, in: query, description: 'Whether the body is a `.facts` file, whose times are milliseconds if it has tabs and no header.', schema: {type: boolean}}
        - {name: header, in: query, description: 'For a first line of symbols that does not name the columns: `absent` takes it for a row, and `unknown` refuses it. By default it is a row only with a tab between two values, or in a table of one column.', schema: {type: string, enum: [absent, unknown]}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: 'A row on each line, with tabs between its values and an optional header; or CSV or JSON.'}}}
      responses:
        '200':
          description: 'It is in force from then on.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Table'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'A line is malformed.'}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such static relation.'}
        '409': {$ref: '#/components/responses/Problem', description: 'A subscriber is past that time.'}
        '422': {$ref: '#/components/responses/Problem', description: 'Some `programs` cannot start again.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/answers:
    get:
      operationId: subscribe
      tags: [programs]
      summary: 'All answers so far, and then each new one'
      description: Takes a reader's or an analyst's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: relation, in: query, description: 'Only this output.', schema: {type: string}}
        - {name: where, in: query, description: 'A column, one of = != < <= > >=, and a value. All must hold.', schema: {type: array, items: {type: string}}}
        - {name: Last-Event-ID, in: header, description: 'Resumes after that event, at any tally node.', schema: {type: string}}
      responses:
        '200':
          description: 'Server-sent events: `answer` (see Answer), `progress` and `expired` (see Through), `suspended` with a `reason`, and `resumed`.'
          content: {text/event-stream: {schema: {type: string}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/waiting:
    get:
      operationId: waiting
      tags: [programs]
      summary: 'Who holds its answers back'
      description: Takes a reader's or an analyst's token.
      parameters:
        - {name: silence, in: query, description: 'Adds `silent_ms` and `due`.', schema: {type: boolean}}
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'Furthest behind first. `through` is -1 before the first close.'
          content: {application/json: {schema: {type: object, required: [depots], properties: {depots: {type: array, items: {$ref: '#/components/schemas/Holdup'}}, troubles: {$ref: '#/components/schemas/Troubles'}}}}}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/held:
    get:
      operationId: held
      tags: [programs]
      summary: 'What would be answers, but for the depots that are behind'
      description: Takes a reader's or an analyst's token. Nothing in it is final.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: '`incomplete` says that there may be more. A row is left out if it rests on a count or a negation of which a depot that is behind still holds its own part.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Held'}}}
        '403': {$ref: '#/components/responses/Problem', description: 'Its rows would pass a cap on disclosures.'}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/rows:
    get:
      operationId: pageOfAnswers
      tags: [programs]
      summary: 'One page of the answers so far'
      description: Takes a reader's or an analyst's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: relation, in: query, description: 'Only this output.', schema: {type: string}}
        - {name: where, in: query, description: 'A column, one of = != < <= > >=, and a value. All must hold.', schema: {type: array, items: {type: string}}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: after, in: query, description: 'The `next` of the page before.', schema: {type: string}}
        - {name: current, in: query, description: 'For an output that is a state: the tuples that hold at the first page''s `through`, with the state''s own columns.', schema: {type: boolean}}
        - {name: reach, in: query, description: 'The `node_summary` of an earlier page, from any node.', schema: {type: array, items: {type: string}}}
      responses:
        '200':
          description: 'A page may be short, or empty, while `more` is true.'
          content: {application/json: {schema: {$ref: '#/components/schemas/AnswerPage'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'A parameter is wrong.'}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/programs/{name}/why:
    post:
      operationId: why
      tags: [programs]
      summary: 'Why a row is an answer, or is not'
      description: Takes an analyst's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [relation, row], properties: {relation: {type: string}, row: {$ref: '#/components/schemas/Row'}}}}}
      responses:
        '200':
          description: 'The verdict, and what it rests on.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Explanation'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'The relation is no output, or a column or value is wrong.'}
        '404': {$ref: '#/components/responses/Problem', description: 'There is no such program.'}
        '422': {$ref: '#/components/responses/Problem', description: 'Its facts have expired, or it has too many candidates.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/ask:
    post:
      operationId: ask
      tags: [programs]
      summary: 'Run a program once over history'
      description: Takes an analyst's token. Closing the connection cancels it.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: start, in: query, description: 'As for adding a program. By default, as early as the facts that are kept allow.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: since, in: query, description: 'As for adding a program.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: through, in: query, description: 'By default, how far the depots that it can read have closed its streams.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: as_of, in: query, description: 'In place of `through`: a time, or `closed`. It also bounds what the rules leave unbounded.', schema: {type: string}}
        - {name: waiting, in: query, description: 'With `false`, it does not count the rows that still wait.', schema: {type: boolean}}
        - {name: partial, in: query, description: 'Does not wait for silent depots.', schema: {type: boolean}}
        - {name: schema_of, in: query, description: 'A running program. The text is read under its schema, and not under the newest.', schema: {type: string}}
        - {name: about, in: query, description: 'A running program, whose `local_work` and cap also bind the question. By default it is that of `schema_of`.', schema: {type: string}}
        - {name: local_work, in: query, description: 'As for a program.', schema: {$ref: '#/components/schemas/LocalWork'}}
        - {name: progress, in: query, description: 'Adds a `question` line, whose `rules` differ if a second try would import other texts, and a `progress` line each second.', schema: {type: boolean}}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: 'Its source.'}}}
      responses:
        '200':
          description: 'One Answer on each line, and then `{"done": true}`. Without that line the answers are not complete. It has `undefined_results` and `waiting`, and with `progress=true` also `warnings`, if there are any. A partial question that went without some sites ends with `{"done": false, "unreached": [...]}`.'
          content: {application/x-ndjson: {schema: {type: string}}}
        '422': {$ref: '#/components/responses/Problem', description: 'It is refused, with `diagnostics`.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/seals/{id}:
    get:
      operationId: evidence
      tags: [programs]
      summary: 'The evidence for an answer'
      description: Takes a reader's or an analyst's token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'A mark for each depot and stream that it needed.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Evidence'}}}
        '404': {$ref: '#/components/responses/Problem', description: 'No node made this id.'}
        '410': {$ref: '#/components/responses/Problem', description: 'Its program or answer is gone.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/drafts/estimate:
    post:
      operationId: estimateDraft
      tags: [programs]
      summary: 'Estimate what a program would cost on this fleet'
      description: Takes an analyst's token.
      parameters:
        - {$ref: '#/components/parameters/TimeUnit'}
        - {name: start, in: query, description: 'As for adding a program.', schema: {$ref: '#/components/schemas/TimeIn'}}
        - {name: local_work, in: query, description: 'Where the joins and counts of one depot run. By default the estimates choose.', schema: {$ref: '#/components/schemas/LocalWork'}}
        - {name: since, in: query, description: 'As for adding a program.', schema: {$ref: '#/components/schemas/TimeIn'}}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: 'Its source.'}}}
      responses:
        '200':
          description: 'The estimate.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Estimate'}}}
        '422': {$ref: '#/components/responses/Problem', description: 'It is refused, with `diagnostics`.'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/drafts/programs/{name}:
    post:
      operationId: rehearseProgram
      tags: [programs]
      summary: 'Say what putting a program would do, and change nothing'
      description: Takes an analyst's token. A text that the real call would refuse gets that call's refusal.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: handover, in: query, description: 'As for replacing a program.', schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Rehearsal'}}}
      responses:
        '200':
          description: 'It would be taken.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Rehearsed'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/drafts/modules/{name}:
    post:
      operationId: rehearseModule
      tags: [programs]
      summary: 'Say what putting a module would do, and change nothing'
      description: Takes an analyst's token. A text that the real call would refuse gets that call's refusal.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Rehearsal'}}}
      responses:
        '200':
          description: 'It would be taken.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Rehearsed'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/drafts/analysis:
    post:
      operationId: analyseDraft
      tags: [programs]
      summary: 'Analyse a source without starting it'
      description: Takes an analyst's token.
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string}}}
      responses:
        '200':
          description: 'The analysis, if it is accepted.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Draft'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/drafts/trial:
    post:
      operationId: tryDraft
      tags: [programs]
      summary: 'Run a source on facts that are given'
      description: Takes an analyst's token.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Trial'}}}
      responses:
        '200':
          description: 'The answers that would be final.'
          content: {application/json: {schema: {$ref: '#/components/schemas/TrialResult'}}}
        '422': {$ref: '#/components/responses/Problem', description: 'It is refused, with `diagnostics`.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/fleet:
    get:
      operationId: fleet
      tags: [fleet]
      summary: 'How the depots, tally nodes and twins are doing'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'As this node sees it.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Fleet'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/depots/{name}/write-off:
    post:
      operationId: writeOff
      tags: [fleet]
      summary: 'Give up a site that is destroyed'
      description: Takes the admin's token. It cannot be undone.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [reason], properties: {reason: {type: string}}}}}
      responses:
        '200':
          description: 'It holds.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Depot'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'The site still serves, or has not been admitted.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/fleet/lateness:
    get:
      operationId: lateness
      tags: [fleet]
      summary: 'How late facts reach each depot'
      description: Takes an analyst's token.
      parameters:
        - {name: keep, in: query, schema: {type: number, default: 0.999}, description: 'The share of facts to keep.'}
      responses:
        '200':
          description: 'For each depot that closes by the clock.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Lateness'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/snapshot:
    post:
      operationId: snapshot
      tags: [any node]
      summary: 'Leave a snapshot of the store in the node''s data directory, for `tallymark backup`'
      description: Takes this depot's token, or the admin's at a tally node.
      responses:
        '200':
          description: 'It is there for a minute.'
          content: {application/json: {schema: {type: object, required: [taken], properties: {taken: {$ref: '#/components/schemas/Time'}}}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/fleet/programs:
    get:
      operationId: costs
      tags: [fleet]
      summary: 'Each program''s progress and cost'
      description: Takes a reader's or an analyst's token.
      responses:
        '200':
          description: 'As this node sees it.'
          content: {application/json: {schema: {$ref: '#/components/schemas/Costs'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/depots:
    get:
      operationId: listDepots
      tags: [fleet]
      summary: 'The roster'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'Every depot.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {type: object, required: [depots], properties: {depots: {type: array, items: {$ref: '#/components/schemas/Depot'}}}}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/depots/{name}:
    put:
      operationId: addDepot
      tags: [fleet]
      summary: 'Add a depot'
      description: Takes the admin's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewDepot'}}}
      responses:
        '201':
          description: 'It was added.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {type: object, required: [depot], properties: {depot: {type: string}}}}}
        '200':
          description: 'It was there already.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {type: object, required: [depot], properties: {depot: {type: string}}}}}
        '409': {$ref: '#/components/responses/Problem', description: 'A name or the token is taken, or the last depot has closed for ever.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tallies:
    get:
      operationId: placement
      tags: [fleet]
      summary: 'The tally nodes, and who runs each shard'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'The placement.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Placement'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tallies/{name}:
    put:
      operationId: addTally
      tags: [fleet]
      summary: 'Add a tally node'
      description: Takes the admin's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '201':
          description: 'It was added.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Placement'}}}
        '200':
          description: 'It was there already.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Placement'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'A depot''s node has this name.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeTally
      tags: [fleet]
      summary: 'Remove a tally node'
      description: Takes the admin's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '204': {description: 'It has been removed.'}
        '409': {$ref: '#/components/responses/Problem', description: 'It votes in the catalog, or runs a shard.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/depots/{name}/spares/{node}:
    put:
      operationId: addSpare
      tags: [fleet]
      summary: 'Add a spare'
      description: Takes the admin's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: node, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '204': {description: 'It is a node of that depot.'}
        '409': {$ref: '#/components/responses/Problem', description: 'The name is taken, or the depot cannot have it.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeSpare
      tags: [fleet]
      summary: 'Remove a spare'
      description: Takes the admin's token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: node, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '204': {description: 'It has been removed.'}
        '409': {$ref: '#/components/responses/Problem', description: 'It is the owner or the replica.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/revocations/{node}:
    put:
      operationId: revokeCertificates
      tags: [fleet]
      summary: 'Revoke the earlier certificates of a node'
      description: Takes the admin's token.
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [issued_before], properties: {issued_before: {$ref: '#/components/schemas/TimeIn'}}}}}
      responses:
        '204': {description: 'They are revoked.'}
        '400': {$ref: '#/components/responses/Problem', description: 'The time is in the future.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/shards/{number}:
    put:
      operationId: moveShard
      tags: [fleet]
      summary: 'Move a shard'
      description: Takes the admin's token.
      parameters:
        - {name: number, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [twins], properties: {twins: {type: array, items: {type: string}}}}}}
      responses:
        '202':
          description: 'The move has begun.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Placement'}}}
        '200':
          description: 'It is there already.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Placement'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'No such shard or nodes.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/resharding:
    get:
      operationId: resharding
      tags: [fleet]
      summary: 'The number of shards, and how far a change of it has come'
      description: Takes the admin's token.
      responses:
        '200':
          description: 'The state.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Resharding'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: reshard
      tags: [fleet]
      summary: 'Change the number of shards'
      description: Takes the admin's token. During a resharding, the number that the fleet is leaving turns it around.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shards]
              properties:
                shards: {type: integer, minimum: 1, maximum: 256}
                twins:
                  description: 'Two tally nodes for each shard. Without it the nodes take the twins in turn, whatever their hosts.'
                  type: array
                  items: {type: array, items: {type: string}}
      responses:
        '202':
          description: 'It has begun.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Resharding'}}}
        '200':
          description: 'The fleet has that many, or is on its way there.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Resharding'}}}
        '400': {$ref: '#/components/responses/Problem', description: 'No such number, or no such nodes.'}
        '409': {$ref: '#/components/responses/Problem', description: 'Another resharding or a write-off is under way, there are too few tally nodes, or the `programs` could never move.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: cancelResharding
      tags: [fleet]
      summary: 'Go back to the shards that the fleet had'
      description: Takes the admin's token.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '202':
          description: 'It is going back.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Resharding'}}}
        '200':
          description: 'It is going back already, or no resharding is under way.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Resharding'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'The resharding has just ended, or the `programs` could never move back.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/retention:
    get:
      operationId: getRetention
      tags: [fleet]
      summary: 'How long facts and answers are kept'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'In event time.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: setRetention
      tags: [fleet]
      summary: 'Change that'
      description: Takes the admin's token.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
      responses:
        '200':
          description: 'As it now is.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'The fleet has one tally node, or the `programs` in the reply would keep purged rows for longer.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        '428': {$ref: '#/components/responses/Precondition', description: 'A call has set the retention, so shortening it takes `If-Match`.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/blinding:
    get:
      operationId: getBlinding
      tags: [fleet]
      summary: 'The fingerprint of the blinding key, and the caps on disclosures'
      description: Takes an analyst's token.
      responses:
        '200':
          description: 'As the catalog has them.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Blinding'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/blinding/caps:
    put:
      operationId: capDisclosures
      tags: [fleet]
      summary: 'Set, change or remove one cap'
      description: Takes the admin's token. With neither `program` nor `author`, it caps all programs together. With `guesses` in place of `values`, it sets an author's limit of guesses.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {program: {type: string}, author: {type: string}, values: {type: [integer, 'null'], minimum: 0}, guesses: {type: [integer, 'null'], minimum: 0}}}}}
      responses:
        '200':
          description: 'As they now are.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Blinding'}}}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/blinding/key:
    put:
      operationId: recordBlindingKey
      tags: [fleet]
      summary: 'Record the fingerprint of a key, for a fleet that was founded without one'
      description: Takes the admin's token.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [fingerprint], properties: {fingerprint: {type: string}}}}}
      responses:
        '200':
          description: 'It is recorded.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Blinding'}}}
        '409': {$ref: '#/components/responses/Problem', description: 'The fleet has another key.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tokens:
    get:
      operationId: listTokens
      tags: [tokens]
      summary: 'List the tokens'
      description: Takes the admin's token.
      responses:
        '200':
          description: 'Without their secrets.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: '#/components/schemas/Token'}}}}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: issueToken
      tags: [tokens]
      summary: 'Issue a token'
      description: Takes the admin's token.
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewToken'}}}
      responses:
        '201':
          description: 'The token is shown this once.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      tags: [tokens]
      summary: 'Revoke a token'
      description: Takes the admin's token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IfMatch'}
      responses:
        '204':
          description: 'It is revoked.'
          headers: {ETag: {$ref: '#/components/headers/ETag'}}
        '404': {$ref: '#/components/responses/Problem', description: 'No token has that id.'}
        '409': {$ref: '#/components/responses/Problem', description: 'It is the last admin''s token that never expires.'}
        '412': {$ref: '#/components/responses/Precondition', description: 'The tag is stale.'}
        default: {$ref: '#/components/responses/Problem'}
  /:
    get:
      operationId: console
      tags: [console]
      summary: 'The console'
      security: []
      responses:
        '200':
          description: 'Its page.'
          content: {text/html: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /assets/{file}:
    get:
      operationId: consoleAsset
      tags: [console]
      summary: 'A file of the console'
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: 'The file.'
          content: {'*/*': {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    TimeUnit: {name: time_unit, in: query, description: 'Of the numbers that are times, in the query and in the body. Only `ms` allows years outside 2000 to 2099. By default it is `unknown` on a wall clock, and `ms` under a manual one. Every call takes it.', schema: {enum: [s, ms, us, ns, unknown]}}
    IfMatch: {name: If-Match, in: header, description: 'The change is made only if this `ETag` is current. Keep it for every retry.', schema: {type: string}}
  headers:
    ETag: {description: 'Names the present state. It never recurs.', schema: {type: string}}
  responses:
    Precondition:
      description: Nothing was done.
      headers: {ETag: {$ref: '#/components/headers/ETag'}}
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}
    Problem:
      description: 401 without a valid token, and 403 if it may not make the call. Other refusals say what to do.
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}
  schemas:
    Time: {type: integer, format: int64, description: Milliseconds since 1970. 9223372036854775807 is for ever.}
    TimeOrNull: {type: [integer, 'null'], format: int64}
    LocalWork: {type: string, enum: [depots, shards]}
    Estimate:
      type: object
      required: [fits, memory_bytes, shared_bytes, depot_bytes, growth_bytes_per_day, backfill_facts, backfill_ms, depots_reporting, reads_from]
      properties:
        fits: {type: boolean}
        advice: {type: string, description: 'Only if it does not fit.'}
        local_work: {$ref: '#/components/schemas/LocalWork'}
        memory_bytes: {type: integer, format: int64}
        shared_bytes: {type: integer, format: int64}
        depot_bytes: {type: integer, format: int64}
        growth_bytes_per_day: {type: integer, format: int64}
        backfill_facts: {type: integer, format: int64}
        backfill_ms: {type: integer, format: int64}
        depots_reporting: {type: integer, format: int64}
        reads_from: {$ref: '#/components/schemas/ReadsFrom'}
    ReadsFrom: {type: object, description: 'For each stream, the earliest clock that the program reads, or null for everything.', additionalProperties: {$ref: '#/components/schemas/TimeOrNull'}}
    TimeIn: {type: [number, string], description: 'Milliseconds, perhaps with `ms` after them, or ISO 8601 with an offset. On a wall clock a bare number must lie in the years 2000 to 2099, or be 0, -1, 31 December 9999 or 2^63 - 1.'}
    Row: {type: object, description: Values by column name., additionalProperties: {type: [string, number]}}
    Label:
      type: object
      required: [text, line, column, start, end]
      properties:
        text: {type: string}
        line: {type: integer, format: int64}
        column: {type: integer, format: int64}
        module: {type: string, description: 'The line is in this module, and there is no start or end.'}
        start: {type: integer, format: int64}
        end: {type: integer, format: int64}
    Groups:
      description: 'The groups that may read something. Null is everybody.'
      type: [array, 'null']
      items: {type: string}
    Rehearsal:
      type: object
      required: [source]
      properties:
        source: {type: string}
        imports:
          type: array
          description: 'Modules and programs to suppose put first, each after those that it imports. One with an output is a program.'
          items: {type: object, required: [name, source], properties: {name: {type: string}, source: {type: string}}}
    Rehearsed:
      type: object
      required: [action]
      properties:
        action: {type: string, enum: [unchanged, deploy, replace]}
        imports:
          type: object
          description: 'For each name that a program imports, its `kind`, and what it `was` in the running version.'
          additionalProperties: {type: object, properties: {kind: {type: string, enum: [module, program]}, was: {type: string, enum: [module, program]}}}
    Restriction:
      type: object
      required: [name, groups]
      properties:
        name: {type: string}
        groups: {$ref: '#/components/schemas/Groups'}
        restricted_importers: {type: array, items: {type: string}, description: 'The programs that this call has restricted with it.'}
    WithheldProgram:
      description: 'A program that the caller may not read.'
      type: object
      required: [name, author]
      properties:
        name: {type: string}
        author: {type: string}
    Imports:
      description: 'The version of each module that a program was deployed with.'
      type: object
      additionalProperties: {type: integer}
    Module:
      type: object
      required: [name, version, author]
      properties:
        name: {type: string}
        version: {type: integer}
        author: {type: string}
        source: {type: string}
        etag: {type: string}
        imports: {type: array, items: {type: string}, description: 'The modules that it imports.'}
        imported_by: {type: array, items: {type: string}, description: 'The modules that import it.'}
        dependents: {type: array, items: {type: string}, description: 'The programs that import it, also through another module.'}
        outdated: {type: array, items: {type: string}, description: 'Those of them that have another text of it.'}
        diagnostics: {type: array, items: {$ref: '#/components/schemas/Diagnostic'}}
    Diagnostic:
      type: object
      required: [severity, message]
      properties:
        severity: {type: string}
        message: {type: string}
        code: {type: string}
        line: {type: integer, format: int64}
        column: {type: integer, format: int64}
        module: {type: string, description: 'The line is in this module, and there is no start or end.'}
        start: {type: integer, format: int64}
        end: {type: integer, format: int64}
        labels: {type: array, items: {$ref: '#/components/schemas/Label'}}
        notes: {type: array, items: {type: string}}
        help: {type: string}
    Problem:
      description: 'RFC 9457. It never holds a value of a fact.'
      type: object
      required: [type, title, status, detail]
      properties:
        programs: {type: array, items: {type: string}, description: 'Those that keep a new version, table, retention or resharding from being made.'}
        reasons: {type: object, additionalProperties: {type: string}, description: 'Why each of them cannot start.'}
        written_off: {type: array, items: {type: string}, description: 'The lost depots whose facts the program would read.'}
        earliest: {$ref: '#/components/schemas/Time', description: 'The time that an answer or a progress has reached.'}
        type: {type: string}
        title: {type: string}
        status: {type: integer, format: int64}
        detail: {type: string, description: 'What to do.'}
        line: {type: integer, format: int64, description: 'From 0.'}
        row: {type: integer, format: int64, description: 'Of a whole snapshot, from 0.'}
        stream: {type: string}
        refused: {type: object, additionalProperties: {type: array, items: {type: integer, format: int64}}, description: 'Lines that are malformed or another depot''s, by reason.'}
        unconfirmed: {type: array, items: {type: integer, format: int64}, description: 'Lines with a column that the node does not know, and has not asked the catalog about.'}
        conflicts: {type: array, items: {type: integer, format: int64}, description: 'Lines whose keys have other rows at their times.'}
        far_ahead: {type: array, items: {type: integer, format: int64}, description: 'Lines whose facts are later than `latest`.'}
        latest: {$ref: '#/components/schemas/Time'}
        late: {type: array, items: {type: integer, format: int64}, description: 'Lines, from 0.'}
        expired_through: {$ref: '#/components/schemas/Time'}
        purged_through: {$ref: '#/components/schemas/Time', description: 'A read must be as of a later time. It is the `purging_through` of the retention.'}
        cause: {type: string, description: 'Why a site will not serve without an operator.'}
        warning: {type: string, description: 'As in a health of 200.'}
        awaits: {type: array, items: {type: string}, description: 'As in a health of 200.'}
        replayable: {type: boolean, description: 'As in a health of 200.'}
        catalog_version: {type: integer, format: int64, description: 'As in a health of 200.'}
        diagnostics: {type: array, items: {$ref: '#/components/schemas/Diagnostic'}}
    Output:
      type: object
      required: [coordination, needs]
      properties:
        coordination: {enum: [none, depot, group, fleet]}
        needs: {type: array, items: {type: object}}
        complete_from: {$ref: '#/components/schemas/TimeOrNull', description: 'Of a deployed program: it has all rows that are final after this time. That is the start of the program, or of the version that added it.'}
    Export:
      type: object
      required: [relation, columns, tokens, to]
      properties:
        relation: {type: string}
        columns: {type: array, items: {type: string}}
        tokens: {type: array, items: {type: string}, description: 'Those of the columns that leave only as tokens.'}
        to: {type: string}
    Priority: {type: string, enum: [critical, normal, background]}
    ProgramSummary:
      type: object
      required: [name, id, start, since, author]
      properties:
        name: {type: string}
        id: {type: integer, format: int64}
        start: {$ref: '#/components/schemas/TimeOrNull'}
        since: {$ref: '#/components/schemas/Time'}
        version: {type: integer}
        resumed_from: {$ref: '#/components/schemas/Time'}
        gave_up_before: {$ref: '#/components/schemas/GaveUpBefore'}
        reads_from: {$ref: '#/components/schemas/ReadsFrom'}
        author: {type: string}
        readers: {$ref: '#/components/schemas/Groups'}
        priority: {$ref: '#/components/schemas/Priority'}
        local_work: {$ref: '#/components/schemas/LocalWork'}
        imports: {$ref: '#/components/schemas/Imports'}
        etag: {type: string, description: 'For `If-Match`, with its quotes.'}
        suspended: {type: string, description: 'The reason.'}
    Meters:
      type: object
      required: [answers]
      properties:
        answers: {type: integer, format: int64}
        work: {type: integer, format: int64}
        state_bytes: {type: integer, format: int64}
        tuples: {type: integer, format: int64}
        bytes_from_depots: {type: integer, format: int64}
        undefined_results: {type: integer, format: int64}
        waits_for_room: {type: boolean}
        backfill: {type: object, required: [depots_behind, through], properties: {depots_behind: {type: integer, format: int64}, through: {$ref: '#/components/schemas/Time'}}}
    Stop:
      type: object
      required: [shard, node, reason]
      properties:
        shard: {type: integer, format: int64}
        node: {type: string}
        reason: {type: string}
    Program:
      description: 'Only GET gives those from `source` on.'
      type: object
      required: [name, id, start, since, author, outputs, rules, leaves, state, warnings]
      properties:
        name: {type: string}
        id: {type: integer, format: int64}
        start: {$ref: '#/components/schemas/TimeOrNull'}
        since: {$ref: '#/components/schemas/Time'}
        version: {type: integer}
        resumed_from: {$ref: '#/components/schemas/Time'}
        gave_up_before: {$ref: '#/components/schemas/GaveUpBefore'}
        reads_from: {$ref: '#/components/schemas/ReadsFrom'}
        author: {type: string}
        readers: {$ref: '#/components/schemas/Groups'}
        priority: {$ref: '#/components/schemas/Priority'}
        local_work: {$ref: '#/components/schemas/LocalWork'}
        imports: {$ref: '#/components/schemas/Imports'}
        etag: {type: string, description: 'For `If-Match`, with its quotes.'}
        suspended: {type: string, description: 'The reason.'}
        outputs: {type: object, additionalProperties: {$ref: '#/components/schemas/Output'}}
        rules: {type: array, items: {type: object}, description: 'As `explain --json` prints them.'}
        lateness: {type: object, additionalProperties: {type: string}, description: 'For each stream that it reads and that has one, as in `6h`.'}
        leaves: {type: array, items: {$ref: '#/components/schemas/Export'}}
        guesses: {type: object, additionalProperties: {type: integer, format: int64}, description: 'For each private column, how many constants the program compares it with.'}
        state: {type: array, items: {type: object}}
        offsite: {type: array, items: {type: object}, description: 'How long the shards keep rows for single facts, for each stream with a blinded column or an `offsite` limit.'}
        warnings: {type: array}
        retention_for_changes: {type: [integer, 'null'], format: int64, description: 'How many milliseconds of facts an edit or a new table reads, or null for all. Only a deploy or a replacement gives it.'}
        divided_at: {$ref: '#/components/schemas/DividedAt'}
        learns: {type: string, description: 'The most that the rules can learn of blinded values with none disclosed. Empty if that is nothing.'}
        cautions: {type: array, items: {type: string}, description: 'Those of the warnings that are about what the answers mean.'}
        source: {type: string}
        quotas: {type: integer, format: int64}
        meters: {$ref: '#/components/schemas/Meters'}
        stopped_twins: {type: array, items: {$ref: '#/components/schemas/Stop'}}
    Versions:
      type: object
      required: [versions]
      properties:
        versions: {type: array, items: {$ref: '#/components/schemas/Version'}}
    Version:
      type: object
      required: [version, cause, author, from, through, running, source, diff, tables]
      properties:
        version: {type: integer}
        cause: {enum: [deployed, replaced, new_table]}
        handover: {type: boolean, description: 'False if its author gave up the rows that the earlier versions were waiting on.'}
        author: {type: string}
        made_at: {$ref: '#/components/schemas/TimeOrNull'}
        from: {$ref: '#/components/schemas/TimeOrNull'}
        stopped_at: {$ref: '#/components/schemas/TimeOrNull', description: 'Where the earlier versions stopped: at `from`, or at their progress if they were suspended.'}
        through: {$ref: '#/components/schemas/TimeOrNull'}
        divided_at: {$ref: '#/components/schemas/DividedAt'}
        running: {type: boolean}
        source: {type: string}
        imports: {$ref: '#/components/schemas/Imports'}
        diff: {type: string, description: 'From the version before, in the unified format.'}
        tables: {type: object, additionalProperties: {type: integer}, description: 'The version of each static relation that it reads, unless that is 1.'}
    Tables:
      type: object
      required: [name, versions]
      properties:
        name: {type: string}
        versions: {type: array, items: {$ref: '#/components/schemas/Table'}}
    Table:
      type: object
      required: [version, from, rows]
      properties:
        name: {type: string}
        version: {type: integer}
        from: {$ref: '#/components/schemas/TimeOrNull'}
        rows: {type: integer}
        author: {type: string}
        made_at: {$ref: '#/components/schemas/Time'}
        programs: {type: array, items: {type: string}, description: 'Those that read it. Only PUT gives them.'}
        warnings: {type: array, items: {type: string}, description: 'Which of those programs are suspended, or may have given up a wait. Only PUT gives them.'}
        divided_at: {type: object, additionalProperties: {$ref: '#/components/schemas/DividedAt'}, description: 'For each of those programs. Only PUT gives it.'}
    GaveUpBefore: {$ref: '#/components/schemas/Time', description: 'Its last change could not read the facts before this time, and gave up any wait on one.'}
    DividedAt:
      description: 'For each output, the time of the change. It is empty if the version gives all answers.'
      type: object
      additionalProperties: {$ref: '#/components/schemas/Time'}
    Need:
      type: object
      required: [stream, through, depots]
      properties:
        stream: {type: string}
        through: {$ref: '#/components/schemas/Time'}
        depots: {oneOf: [{const: all}, {type: array, items: {type: string}}]}
    Seal:
      type: object
      required: [id, needs]
      properties:
        id: {type: [string, 'null']}
        needs: {type: array, items: {$ref: '#/components/schemas/Need'}}
        since: {$ref: '#/components/schemas/Time', description: 'Only if the program was deployed with one: the answer is true of the facts from then on.'}
        as_of: {$ref: '#/components/schemas/Time', description: 'Only if a question was asked as of a time: the answer is true of the facts up to then.'}
        written_off: {type: array, items: {type: string}, description: 'The lost depots whose write-off it rests on, if any.'}
    Answer:
      description: 'The data of an `answer` event. A relation and a row identify it.'
      type: object
      required: [relation, row, final, seal]
      properties:
        relation: {type: string}
        row: {$ref: '#/components/schemas/Row'}
        version: {type: integer, description: 'Of the program that gave it.'}
        catch_up: {const: true, description: 'Present if it was final before its version or table began, and the one before could still have been waiting on it.'}
        final: {const: true}
        seal: {$ref: '#/components/schemas/Seal'}
    AnswerPage:
      type: object
      required: [answers, more, next]
      properties:
        answers: {type: array, items: {$ref: '#/components/schemas/Answer'}}
        outputs: {type: object, description: 'The columns of each output.', additionalProperties: {type: array, items: {type: object, properties: {name: {type: string}, type: {type: string}, role: {enum: [change], description: 'Only the last column of a state.'}}}}}
        complete_from: {type: object, description: 'For each output that a replacement has added, the time after which it has all rows.', additionalProperties: {$ref: '#/components/schemas/Time'}}
        more: {type: boolean, description: 'Whether the node has further answers now.'}
        node_through: {$ref: '#/components/schemas/Time', description: 'While there is more, the progress of this node. A last page with a lower `through` is of a node that is behind.'}
        node_answers: {type: integer, format: int64, description: 'How many answers this node has had, whatever the filter, with those that have expired. A last page with fewer than an earlier page is of a node that is behind.'}
        node_summary: {type: string, description: 'While there is more, names all the answers that this node has now.'}
        reached: {type: array, items: {type: string}, description: 'On a last page, each `reach` whose answers the reading is sure to have passed.'}
        cut_off: {type: boolean, description: 'On a last page, or on any of current tuples, if the node is cut off, so that others may have more.'}
        next: {type: string}
        origin: {type: integer, format: int64, description: 'Differs if the name has come to hold another program.'}
        through: {$ref: '#/components/schemas/Time'}
        expired_through: {$ref: '#/components/schemas/Time'}
        suspended: {type: string}
        written_off: {type: array, items: {type: string}, description: 'The lost depots without whose facts `through` holds.'}
    Explanation:
      type: object
      required: [verdict, facts, awaits, tree]
      properties:
        verdict: {enum: [derived, refuted, waiting, no candidate]}
        facts: {type: array, description: 'The deciding facts, without their private columns.', items: {$ref: '#/components/schemas/Row'}}
        awaits: {type: array, items: {type: string}}
        tree: {type: array, items: {$ref: '#/components/schemas/Reason'}}
        too_late: {type: array, description: 'Facts that bear on the row, but came too late to count.', items: {$ref: '#/components/schemas/Reason'}}
        version: {type: integer, description: 'The version of the program whose rules it goes by.'}
        more: {type: boolean, description: 'More rows match than the tree shows.'}
        incomplete: {type: boolean, description: 'Some node of the tree lacks children.'}
        unreached: {type: array, items: {type: string}, description: 'Depots whose facts could not be read.'}
        unreachable: {type: array, items: {type: string}, deprecated: true, description: 'The same as `unreached`.'}
        written_off: {type: array, items: {type: string}}
        start: {$ref: '#/components/schemas/Time'}
        since: {$ref: '#/components/schemas/Time'}
    Reason:
      type: object
      required: [kind, row]
      properties:
        kind: {enum: [rule, fact, static, absent, aggregate, candidate, refutation]}
        relation: {type: string}
        row: {$ref: '#/components/schemas/Row'}
        times: {type: array, items: {type: string}, description: 'The columns of the row that are times.'}
        text: {type: string, description: 'The rule or subgoal, as it is written.'}
        value: {type: [string, number]}
        needs: {type: array, items: {type: object, properties: {stream: {type: string}, through: {$ref: '#/components/schemas/Time'}, depots: {type: array, items: {type: string}}}}}
        more: {type: boolean, description: 'Its children are a sample.'}
        incomplete: {type: boolean}
        because: {type: array, items: {$ref: '#/components/schemas/Reason'}}
    Through:
      description: 'The data of a `progress` or an `expired` event.'
      type: object
      required: [through]
      properties:
        written_off: {type: array, items: {type: string}, description: 'The lost depots whose write-off it rests on, if any.'}
        through: {$ref: '#/components/schemas/Time'}
    Column:
      type: object
      required: [name, type, role]
      properties:
        name: {type: string}
        type: {enum: [symbol, number, unsigned, float, time]}
        role: {enum: [plain, owner, clock, private, blinded]}
        key: {type: boolean, description: 'Only in a reference.'}
        default: {type: [string, number], description: 'What a fact has if it leaves the column out.'}
    Relation:
      type: object
      required: [name, columns]
      properties:
        name: {type: string}
        columns: {type: array, items: {$ref: '#/components/schemas/Column'}}
        late: {type: boolean}
        late_ms: {type: integer, format: int64, description: 'The lateness of a stream that is declared `late`.'}
        offsite_ms: {type: integer, format: int64, description: 'The `offsite` limit of a stream that has one.'}
        rows: {type: integer, format: int64}
        reads: {type: array, items: {type: string}}
    Token:
      type: object
      required: [name, role, expires]
      properties:
        name: {type: string}
        role: {enum: [admin, analyst, reader, monitor, scanner, depot]}
        groups: {type: array, items: {type: string}}
        expires: {$ref: '#/components/schemas/TimeOrNull'}
        depot: {type: string}
        id: {type: string}
        token: {type: string, description: 'Only when it is issued.'}
    StreamClose:
      type: object
      required: [through, since]
      properties:
        through: {$ref: '#/components/schemas/TimeOrNull'}
        count: {type: integer, format: int64, description: 'Absent if the caller may not read the stream.'}
        since: {$ref: '#/components/schemas/Time'}
    Depot:
      description: 'Only /v1/fleet gives those from `closes` on.'
      type: object
      required: [depot, epoch, owner, replica, spares, admitted]
      properties:
        depot: {type: string}
        epoch: {type: integer, format: int64}
        owner: {type: string}
        replica: {type: string}
        spares: {type: array, items: {type: string}}
        office: {type: boolean, description: 'It holds the references, and is no depot.'}
        admitted: {type: boolean}
        joined_at: {$ref: '#/components/schemas/Time'}
        closes: {type: object, additionalProperties: {$ref: '#/components/schemas/StreamClose'}}
        behind_ms: {$ref: '#/components/schemas/TimeOrNull'}
        overdue: {type: array, items: {type: string}, description: 'The streams that programs read, whose closes have stood still for 15 s, and are that far behind the clock.'}
        silent_ms: {type: integer, format: int64}
        late_facts: {type: integer, format: int64}
        write_off: {type: object, required: [reason, by, holds], properties: {reason: {type: string}, by: {type: string}, holds: {type: boolean}}}
        closed_ahead_through: {$ref: '#/components/schemas/Time'}
        allowance_ms: {type: integer, format: int64}
        allowance_needed_ms: {type: integer, format: int64}
        backfilling: {type: integer, format: int64}
        silent: {const: true, description: 'Present if no twin has heard from it for 5 s. It may be down, or cut off and still taking facts.'}
        takes_facts: {type: boolean, description: 'What its owner says. Absent while it is silent.'}
        one_fault_away: {type: boolean, description: 'It takes facts, but no spare is ready.'}
        slow_machines:
          type: array
          description: 'Present while some machine has been much slower than another of its site for over 5 s.'
          items:
            type: object
            required: [node, sync_ms, late_ms, member, detail]
            properties:
              node: {type: string}
              sync_ms: {type: integer, format: int64}
              late_ms: {type: integer, format: int64, description: 'How late its timers come, as when it is starved of CPU.'}
              member: {type: boolean, description: 'Whether commits wait for it. If not, it is a spare.'}
              detail: {type: string}
        builds: {type: object, additionalProperties: {type: string}}
    Troubles:
      description: 'The sites that need an operator.'
      type: array
      items:
        type: object
        required: [depot, cause, detail]
        properties:
          depot: {type: string}
          cause: {type: string, enum: [old_copy, wrong_clock, wrong_key, writing_off, full_line]}
          detail: {type: string}
    Shard:
      type: object
      required: [shard, twins, leaving]
      properties:
        shard: {type: integer, format: int64}
        twins: {type: array, items: {type: string}}
        leaving: {type: array, items: {type: string}}
    Placement:
      type: object
      required: [tallies, shards]
      properties:
        tallies: {type: array, items: {type: string}}
        shards: {type: array, items: {$ref: '#/components/schemas/Shard'}}
    Resharding:
      type: object
      required: [shards, from, cancelled, moved, left]
      properties:
        shards: {type: integer, description: 'How many the fleet has, or is going to have.'}
        from: {type: [integer, 'null'], description: 'How many it is leaving. Null if no resharding is under way.'}
        cancelled: {type: boolean}
        moved: {type: integer, description: 'The runs on the new shards. A program has one, and more during a change.'}
        left:
          type: array
          items:
            type: object
            required: [program, version, step]
            properties:
              program: {type: string}
              version: {type: integer}
              step: {type: string, enum: [queued, backfilling, gathering, ending, blocked]}
              until: {$ref: '#/components/schemas/Time'}
              detail: {type: string}
    LedgerTotals:
      type: object
      required: [values, tuples, bytes]
      properties:
        program: {type: string}
        author: {type: string}
        values: {type: integer, description: 'Blinded values that the depot has disclosed.'}
        tuples: {type: integer}
        bytes: {type: integer}
        blinded_tests: {$ref: '#/components/schemas/BlindedTests'}
    BlindedTests:
      description: 'What rules can have learned of blinded values with none disclosed.'
      type: object
      required: [can_learn, takes_apart, open_values, constants]
      properties:
        can_learn: {type: string}
        takes_apart: {type: boolean}
        open_values: {type: boolean}
        constants: {type: integer}
    Ledger:
      type: object
      required: [depot, programs, authors, accounts]
      properties:
        depot: {type: string}
        programs: {type: object, additionalProperties: {$ref: '#/components/schemas/LedgerTotals'}}
        authors: {type: object, additionalProperties: {$ref: '#/components/schemas/LedgerTotals'}}
        accounts: {type: array, items: {$ref: '#/components/schemas/LedgerTotals'}}
    Blinding:
      type: object
      required: [fingerprint, caps]
      properties:
        fingerprint: {type: [string, 'null']}
        accounts:
          type: array
          items: {type: object, required: [program, author, blinded_tests], properties: {program: {type: string}, author: {type: string}, blinded_tests: {$ref: '#/components/schemas/BlindedTests'}}}
        caps:
          type: array
          items: {type: object, required: [values, drawn], properties: {program: {type: string}, author: {type: string}, values: {type: integer}, drawn: {type: integer}, drawn_by_questions: {type: integer}}}
        guesses:
          type: array
          items: {type: object, required: [author, guesses, made], properties: {author: {type: string}, guesses: {type: integer}, made: {type: integer}}}
    Retention:
      description: 'Null is for ever.'
      type: object
      required: [facts_ms, answers_ms]
      properties:
        facts_ms: {$ref: '#/components/schemas/TimeOrNull'}
        answers_ms: {$ref: '#/components/schemas/TimeOrNull'}
        expired_through: {$ref: '#/components/schemas/TimeOrNull'}
        purging_through: {$ref: '#/components/schemas/Time', description: 'No new program or question may read a reference as of this time, or earlier.'}
        purged_through: {$ref: '#/components/schemas/Time', description: 'No file of the office or of a tally node has a row of a reference that was replaced or deleted by this time.'}
        purge_awaits:
          description: 'Only while `purged_through` is behind `purging_through`.'
          type: object
          required: [nodes, programs]
          properties:
            nodes: {type: array, items: {type: string}}
            programs: {type: array, items: {type: string}, description: 'Those that keep the keys of a reference for ever.'}
    Stats:
      type: object
      required: [started, messages, bytes, seals, bytes_off_site, cpu_ms, pss_bytes, heap_used_bytes, heap_max_bytes, disk_bytes, disk_free_bytes, scratch_bytes]
      properties:
        started: {type: integer, format: int64}
        messages: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
        seals: {type: integer, format: int64}
        bytes_off_site: {type: integer, format: int64}
        cpu_ms: {type: integer, format: int64}
        pss_bytes: {type: integer, format: int64}
        heap_used_bytes: {type: integer, format: int64}
        heap_max_bytes: {type: integer, format: int64}
        disk_bytes: {type: integer, format: int64}
        disk_free_bytes: {type: integer, format: int64}
        scratch_bytes: {type: integer, format: int64}
    RecentCloses:
      type: object
      required: [now_us, steps]
      properties:
        now_us: {type: integer, format: int64}
        steps:
          type: array
          items:
            type: object
            required: [step, through, at_us]
            properties:
              step: {type: string, enum: [begun, logged, synced, committed, sealed, in_effect, decided]}
              lane: {type: string}
              through: {type: array, items: {type: integer, format: int64}}
              at_us: {type: array, items: {type: integer, format: int64}}
    TallyNode:
      type: object
      required: [node, state]
      properties:
        node: {type: string}
        build: {type: string}
        state: {type: string}
        reason: {type: string}
    Twin:
      type: object
      required: [shard, node, state]
      properties:
        shard: {type: integer, format: int64}
        leaving: {type: boolean, description: 'Present if the shard is one of those that a resharding is leaving.'}
        node: {type: string}
        state: {type: string}
        programs: {type: integer, format: int64}
        state_bytes: {type: integer, format: int64}
        backlog: {type: integer, format: int64}
        entries: {type: integer, format: int64}
        entries_known: {type: integer, format: int64}
    Fleet:
      type: object
      required: [now, leading, depots, tallies, twins]
      properties:
        now: {$ref: '#/components/schemas/Time'}
        due: {type: object, additionalProperties: {$ref: '#/components/schemas/TimeOrNull'}, description: 'How far each stream should be closed: by the clock if a program reads it, or else as `leading`.'}
        leading: {type: object, additionalProperties: {$ref: '#/components/schemas/TimeOrNull'}}
        depots: {type: array, items: {$ref: '#/components/schemas/Depot'}}
        troubles: {$ref: '#/components/schemas/Troubles'}
        tallies: {type: array, items: {$ref: '#/components/schemas/TallyNode'}}
        resharding:
          type: object
          required: [from, to, runs_left]
          properties: {from: {type: integer}, to: {type: integer}, runs_left: {type: integer}}
        twins: {type: array, items: {$ref: '#/components/schemas/Twin'}}
    Cost:
      type: object
      required: [work, state_bytes, work_owed, work_quota, output_owed, output_quota]
      properties:
        work: {type: integer, format: int64}
        state_bytes: {type: integer, format: int64}
        work_owed: {type: integer, format: int64}
        work_quota: {type: integer, format: int64}
        output_owed: {type: integer, format: int64}
        output_quota: {type: integer, format: int64}
    ProgramCost:
      type: object
      required: [name, id, start, since, author, through, answers]
      properties:
        first_start: {$ref: '#/components/schemas/TimeOrNull'}
        name: {type: string}
        id: {type: integer, format: int64}
        start: {$ref: '#/components/schemas/TimeOrNull'}
        since: {$ref: '#/components/schemas/Time'}
        version: {type: integer}
        resumed_from: {$ref: '#/components/schemas/Time'}
        gave_up_before: {$ref: '#/components/schemas/GaveUpBefore'}
        reads_from: {$ref: '#/components/schemas/ReadsFrom'}
        author: {type: string}
        readers: {$ref: '#/components/schemas/Groups'}
        priority: {$ref: '#/components/schemas/Priority'}
        local_work: {$ref: '#/components/schemas/LocalWork'}
        imports: {$ref: '#/components/schemas/Imports'}
        suspended: {type: string, description: 'The reason.'}
        through: {$ref: '#/components/schemas/TimeOrNull'}
        answers: {type: integer, format: int64}
        cost: {$ref: '#/components/schemas/Cost'}
    Health:
      type: object
      required: [status, name, checked, whole]
      properties:
        status: {const: serving}
        name: {type: string}
        checked: {type: boolean}
        whole: {type: boolean, description: 'At a tally node: it is a full copy and keeps up, so the other twins may be stopped.'}
        awaits: {type: array, items: {type: string}, description: 'At a tally node that is not whole: what each of its parts is waiting for. The wording may change.'}
        replayable: {type: boolean, description: 'At a tally node: it is a full copy, facts have no retention, none has expired, and every site serves and has not closed ahead.'}
        catalog_version: {type: integer, format: int64, description: 'At a tally node: the version of its copy of the catalog, by which it judges `whole` and `replayable`.'}
        warning: {type: string}
        troubles: {$ref: '#/components/schemas/Troubles'}
    Schema:
      type: object
      required: [clock, streams, statics, types]
      properties:
        depot: {type: string, description: 'Only at a depot.'}
        fleet_clock: {enum: [wall, manual], description: 'Only at a depot, whose own clock may differ.'}
        live: {type: boolean, description: 'Facts and closes keep to the time of day: the fleet is on the wall clock, or was founded with `--history` to go live.'}
        greatest_close: {type: [integer, 'null'], format: int64, description: 'Only at a depot. A hint of how far it has closed, which may not be durable yet.'}
        confirmed: {type: boolean, description: 'The catalog has just confirmed that it is the newest.'}
        clock: {enum: [wall, manual]}
        close_allowance_ms: {type: integer, format: int64}
        revision: {type: integer, description: 'How often it has been added to.'}
        warnings: {type: array, items: {type: string}, description: 'Only after a PUT. The programs that count rows of a relation with an added column, and have not been given a new version.'}
        streams: {type: array, items: {$ref: '#/components/schemas/Relation'}}
        references: {type: array, items: {$ref: '#/components/schemas/Relation'}}
        statics: {type: array, items: {$ref: '#/components/schemas/Relation'}}
        types: {type: object, additionalProperties: {type: string}}
    Acked:
      type: object
      required: [acked]
      properties:
        acked: {type: integer, format: int64}
        late: {type: array, items: {type: integer, format: int64}}
        too_late: {type: array, items: {type: integer, format: int64}, description: 'Those of the late lines that the schema''s `late` does not cover.'}
        superseded: {type: integer, format: int64, description: 'How many rows of a reference, not closed yet, the lines have taken the place of. Absent if none.'}
    ReferenceSnapshot:
      type: object
      required: [stored]
      properties:
        stored: {type: boolean, description: 'Only then does it have the counts.'}
        added: {type: integer, format: int64}
        changed: {type: integer, format: int64}
        deleted: {type: integer, format: int64}
        unchanged: {type: integer, format: int64}
        superseded: {type: integer, format: int64, description: 'How many rows, not closed yet, it has taken the place of.'}
    Sources:
      type: object
      additionalProperties: false
      required: [ids, offsets, claims]
      properties:
        claims: {type: object, additionalProperties: {type: string}, description: 'The stream that each log feeds, by a name such as GROUP/TOPIC.'}
        ids: {type: object, additionalProperties: {type: string}}
        offsets: {$ref: '#/components/schemas/Offsets'}
    Offsets:
      type: object
      description: 'By partition, such as GROUP/TOPIC/0.'
      additionalProperties:
        type: object
        additionalProperties: false
        required: [topic_id, offset]
        properties:
          topic_id: {type: string}
          epoch: {type: integer, format: int64, description: 'Of the leader that wrote the record before the offset, or -1.'}
          offset: {type: integer, format: int64, description: 'Of the next record to read.'}
          mark: {$ref: '#/components/schemas/Time'}
          trail: {type: string, description: 'Any text by which the source recognizes the records that it has read.'}
    ClockSetting:
      type: object
      required: [mode]
      properties:
        mode: {type: string, enum: [wall, manual]}
        allowance_ms: {type: integer, format: int64}
    Clock:
      type: object
      required: [mode, now]
      properties:
        mode: {type: string, enum: [wall, manual]}
        allowance_ms: {type: integer, format: int64}
        now: {$ref: '#/components/schemas/Time'}
    Closed:
      type: object
      required: [through]
      properties:
        through: {$ref: '#/components/schemas/Time'}
        already: {$ref: '#/components/schemas/Time'}
        saved: {type: boolean, description: 'Only with `ahead`: the catalog and every twin have saved the close.'}
        may_switch_off: {type: boolean, description: 'Only with `ahead`: the close is saved, and every stream is closed that far.'}
    Close:
      type: object
      required: [through]
      properties:
        through: {$ref: '#/components/schemas/TimeIn'}
        streams: {type: array, items: {type: string}}
        after: {$ref: '#/components/schemas/Offsets'}
        claims: {type: array, items: {type: string}, description: 'Those that it speaks for. All others then hold it back, and the reply says how far it went.'}
        ahead: {type: boolean, description: 'Allows a time in the future. It takes the admin''s token.'}
    Held:
      type: object
      required: [held]
      properties:
        incomplete: {const: true}
        through: {$ref: '#/components/schemas/Time', description: 'The progress of the program at this node.'}
        if_closed_through: {$ref: '#/components/schemas/Time', description: 'The close that it supposes of the sites which are behind.'}
        cut_off: {const: true, description: 'If the node is cut off. The reply is then incomplete too.'}
        suspended: {type: string}
        written_off: {type: array, items: {type: string}, description: 'The lost depots without whose facts `through` holds.'}
        held:
          type: array
          items:
            type: object
            required: [relation, row, final, awaits]
            properties:
              relation: {type: string}
              row: {$ref: '#/components/schemas/Row'}
              final: {const: false}
              awaits: {type: array, items: {type: string}}
    Lateness:
      type: object
      required: [keep, depots]
      properties:
        keep: {type: number}
        depots:
          type: array
          items:
            type: object
            required: [depot, allowance_ms, facts, within_allowance]
            properties:
              depot: {type: string}
              allowance_ms: {type: integer, format: int64}
              facts: {type: integer, format: int64}
              within_allowance: {type: integer, format: int64}
              allowance_needed_ms: {type: integer, format: int64}
    Count:
      type: object
      properties:
        next: {type: string}
        depot: {type: string}
        through: {$ref: '#/components/schemas/Time'}
        closed: {$ref: '#/components/schemas/TimeOrNull'}
        held: {type: integer, format: int64}
        expired: {type: integer, format: int64}
        expired_through: {$ref: '#/components/schemas/Time'}
    Holdup:
      type: object
      required: [depot, stream, through, needed]
      properties:
        depot: {type: string}
        stream: {type: string}
        through: {$ref: '#/components/schemas/Time'}
        needed: {$ref: '#/components/schemas/Time'}
        due: {$ref: '#/components/schemas/TimeOrNull'}
        silent_ms: {type: integer, format: int64, description: 'For how long no twin has heard from the depot.'}
    Mark:
      type: object
      required: [depot, stream, through, count]
      properties:
        depot: {type: string}
        stream: {type: string}
        through: {$ref: '#/components/schemas/Time'}
        count: {type: integer, format: int64}
    Evidence:
      type: object
      required: [id, marks]
      properties:
        id: {type: string}
        marks: {type: array, items: {$ref: '#/components/schemas/Mark'}}
        written_off: {type: array, items: {type: string}, description: 'The lost depots whose write-off it rests on, if any.'}
    Draft:
      type: object
      required: [accepted, diagnostics]
      properties:
        accepted: {type: boolean}
        diagnostics: {type: array, items: {$ref: '#/components/schemas/Diagnostic'}}
        relations: {type: array, items: {$ref: '#/components/schemas/Relation'}}
        outputs: {type: object, additionalProperties: {$ref: '#/components/schemas/Output'}}
        rules: {type: array, items: {type: object}, description: 'As `explain --json` prints them.'}
        lateness: {type: object, additionalProperties: {type: string}, description: 'For each stream that it reads and that has one, as in `6h`.'}
        leaves: {type: array, items: {$ref: '#/components/schemas/Export'}}
        guesses: {type: object, additionalProperties: {type: integer, format: int64}, description: 'For each private column, how many constants the program compares it with.'}
        state: {type: array, items: {type: object}}
        offsite: {type: array, items: {type: object}, description: 'How long the shards keep rows for single facts, for each stream with a blinded column or an `offsite` limit.'}
        warnings: {type: array}
        learns: {type: string, description: 'The most that the rules can learn of blinded values with none disclosed. Empty if that is nothing.'}
        cautions: {type: array, items: {type: string}, description: 'Those of the warnings that are about what the answers mean.'}
    TrialAnswer:
      type: object
      required: [relation, row, needs]
      properties:
        relation: {type: string}
        row: {$ref: '#/components/schemas/Row'}
        catch_up: {const: true}
        needs: {type: array, items: {$ref: '#/components/schemas/Need'}}
    TrialResult:
      type: object
      required: [answers, undefined_results]
      properties:
        answers: {type: array, items: {$ref: '#/components/schemas/TrialAnswer'}}
        undefined_results: {type: integer, format: int64}
        stopped: {type: string}
    Trial:
      type: object
      required: [source]
      properties:
        source: {type: string}
        facts: {type: object, additionalProperties: {type: array, items: {$ref: '#/components/schemas/Row'}}}
        since: {$ref: '#/components/schemas/TimeIn'}
        through: {$ref: '#/components/schemas/TimeIn'}
    Costs:
      type: object
      required: [now, programs]
      properties:
        now: {$ref: '#/components/schemas/Time'}
        programs: {type: array, items: {anyOf: [{$ref: '#/components/schemas/ProgramCost'}, {$ref: '#/components/schemas/WithheldProgram'}]}}
    NewDepot:
      type: object
      required: [nodes, token_hash]
      properties:
        nodes: {type: array, items: {type: string}}
        token_hash: {type: string}
        office: {type: boolean, description: 'It is the office, whose name is `office`.'}
    NewToken:
      type: object
      required: [name, role]
      properties:
        name: {type: string}
        role: {enum: [admin, analyst, reader, monitor, scanner, depot]}
        groups: {type: array, items: {type: string}}
        depot: {type: string}
        expires: {type: [integer, string, 'null'], description: 'Null is never. The default is 90 days.'}
