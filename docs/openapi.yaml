openapi: 3.0.3
info:
  title: Gimbal gateway
  version: "1"
  description: >-
    Stores and serves immutable blobs that are named by their BLAKE3 hash. Every path also answers CORS
    preflight requests, and every GET also works as HEAD.
  license: {name: Apache-2.0}
paths:
  /v1/blobs:
    put:
      operationId: putBlob
      summary: Store a blob
      description: Storing a blob again succeeds and never shortens its life.
      security: &token [{bearerToken: []}]
      parameters: &putParameters
        - name: ttl
          in: query
          description: The minimum life from the commit on, at least 1s. Without it the blob never expires.
          schema: {$ref: "#/components/schemas/TTL"}
      requestBody: &putBody
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses: &putResponses
        "201":
          description: A quorum of shards holds the blob.
          headers:
            Location: {required: true, schema: {type: string}}
          content: &certifiedContent
            application/json:
              schema: {$ref: "#/components/schemas/CertifiedBlob"}
        "400": &error {$ref: "#/components/responses/Error"}
        "401": *error
        "408": *error
        "413": *error
        "451": *error
        "503": &refusal {$ref: "#/components/responses/Refusal"}
  /v1/blobs/{id}:
    parameters:
      - &id {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/BlobID"}}
    get:
      operationId: getBlob
      summary: Read a blob or ranges of it
      parameters: &readParameters
        - {name: Range, in: header, schema: {type: string}, example: bytes=0-1023}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
      responses: &readResponses
        "200":
          description: The whole blob. If the cluster fails during a response above 16 MiB, the connection is reset.
          headers: &blobHeaders
            ETag: {required: true, description: The quoted blob ID., schema: {type: string, pattern: '^"[0-9a-f]{64}"$'}}
            Cache-Control: {required: true, schema: {type: string}}
            Accept-Ranges: {required: true, schema: {type: string, enum: [bytes]}}
            X-Cache: {required: true, schema: {type: string, enum: [HIT, MISS]}}
            X-Expires-At: {description: Present if the blob expires., schema: {type: string, format: date-time}}
          content: &blobContent
            "*/*": {}
        "206":
          description: One range with Content-Range, or several as multipart/byteranges.
          headers: *blobHeaders
          content: *blobContent
        "304":
          description: If-None-Match matches, and the blob still exists.
          headers: *blobHeaders
        "400": *error
        "404": *error
        "412": *error
        "416":
          description: The range is invalid or selects no byte.
          headers:
            Content-Range: {required: true, schema: {type: string, pattern: '^bytes \*/[0-9]+$'}}
          content: &errorContent
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        "451": *error
        "503": *refusal
    put:
      operationId: putBlobWithID
      summary: Store a blob, or answer 400 unless the body hashes to the ID
      security: *token
      parameters: *putParameters
      requestBody: *putBody
      responses: *putResponses
    delete:
      operationId: deleteBlob
      summary: Delete a blob
      description: Every gateway stops serving it within 60 s. The answer is 404 only if it was never stored.
      security: *token
      responses:
        "204": {description: A quorum of shards holds the tombstone.}
        "400": *error
        "401": *error
        "403": *error
        "404": *error
        "503": *refusal
  /v1/blobs/{id}/{filename}:
    parameters:
      - *id
      - name: filename
        in: path
        required: true
        description: Any name but certificate and extend. It does not affect the response.
        schema: {type: string}
    get:
      operationId: getNamedBlob
      summary: Read a blob under a file name
      parameters: *readParameters
      responses: *readResponses
  /v1/blobs/{id}/extend:
    parameters: [*id]
    post:
      operationId: extendBlob
      summary: Extend a blob's life
      security: *token
      parameters:
        - name: ttl
          in: query
          required: true
          description: The minimum life from now on. A later expiry is kept.
          schema: {$ref: "#/components/schemas/TTL"}
      responses: &certificateResponses
        "200":
          description: A certificate from the current committee.
          content: *certifiedContent
        "400": *error
        "401": *error
        "404": *error
        "451": *error
        "503": *refusal
  /v1/blobs/{id}/certificate:
    parameters: [*id]
    get:
      operationId: getCertificate
      summary: Certify a stored blob again
      security: *token
      responses: *certificateResponses
  /v1/committee:
    get:
      operationId: getCommittee
      summary: Get the current committee
      responses:
        "200":
          description: The signed committee. The other fields repeat parts of it, unsigned.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [epoch, start_time, shard_count, partition_count, stripe_size, committee]
                properties:
                  epoch: {type: integer}
                  start_time: {type: string, format: date-time}
                  shard_count: {type: integer}
                  partition_count: {type: integer}
                  stripe_size: {type: integer}
                  committee: {type: string, format: byte}
        "503": *refusal
  /healthz:
    get:
      operationId: getLiveness
      summary: Check that the process runs
      responses:
        "200": &healthy
          description: The check passed.
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the gateway has a committee and is not shutting down
      responses:
        "200": *healthy
        "503": *refusal
components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}
  responses:
    Error:
      description: The code names the cause.
      content: *errorContent
    Refusal:
      description: The cluster is overloaded or unavailable. A write may still take effect.
      headers:
        Retry-After: {required: true, description: Seconds to wait., schema: {type: integer, minimum: 1}}
      content: *errorContent
  schemas:
    BlobID:
      type: string
      description: The BLAKE3 hash of the content.
      pattern: "^[0-9a-fA-F]{64}$"
    TTL:
      type: string
      description: A duration with the units s, m and h, or none for no expiry.
      example: 720h
    CertifiedBlob:
      type: object
      additionalProperties: false
      required: [blob_id, size, expires_at, certificate]
      properties:
        blob_id: {$ref: "#/components/schemas/BlobID"}
        size: {type: integer, format: int64, minimum: 0}
        expires_at: {type: string, format: date-time, nullable: true, description: "The effective expiry, or null."}
        certificate: {type: string, format: byte}
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            [malformed, unauthorized, forbidden, not_found, unknown_route, method_not_allowed, timeout,
             precondition_failed, too_large, range_not_satisfiable, blocked, overloaded, unavailable]
        message: {type: string}
