openapi: 3.0.3
info:
  title: Gimbal gateway
  version: "1"
  description: >-
    Stores and serves immutable blobs that are named by their BLAKE3 hash. Every path also answers CORS
    preflight requests, and every GET also works as HEAD. docs/limits.md and the known issues in README.md list the exceptions to this description.
  license: {name: Apache-2.0}
paths:
  /v1/blobs:
    put: &putBlob
      operationId: putBlob
      summary: Store a blob
      description: Adds or renews one reference of the token's owner, and never shortens its life.
      security: &token [{bearerToken: []}]
      parameters: &putParameters
        - &ttl
          name: ttl
          in: query
          description: The minimum life from the commit on, at least 1s. Without it the blob never expires.
          schema: {$ref: "#/components/schemas/TTL"}
        - &reference
          name: reference
          in: query
          description: The name of the caller's reference, at most 1,024 bytes of UTF-8. The default is empty.
          schema: {type: string}
        - &visibility
          name: visibility
          in: query
          description: Without it, a live reference keeps its visibility and a new one is public, or gets 409 if that would publish the owner's private blob.
          schema: {$ref: "#/components/schemas/Visibility"}
        - &reservation
          name: X-Reservation
          in: header
          description: The word none, and then the X-Reservation of each 428 that this write has received.
          schema: {type: string}
        - &era
          name: X-Era
          in: header
          description: The X-Era of a response to an earlier write or certificate request.
          schema: {type: integer, minimum: 0}
        - &uploadID
          name: X-Upload-Id
          in: header
          description: A random name under which /healthz reports this request while it runs.
          schema: {type: string}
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
        "403": *error
        "408": *error
        "409": *error
        "428": *error
        "413": *error
        "451": *error
        "503": &refusal {$ref: "#/components/responses/Refusal"}
  /v1/blobs/{id}:
    parameters:
      - &id {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/BlobID"}}
    get: &getBlob
      operationId: getBlob
      summary: Read a blob or ranges of it
      parameters: &readParameters
        - name: download
          in: query
          description: "Adds Content-Disposition: attachment with this file name."
          schema: {type: string, maxLength: 255}
        - {name: Range, in: header, schema: {type: string}, example: bytes=0-1023}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
        - {name: X-Routed, in: header, description: With any nonempty value the gateway asks no other gateway for the content., schema: {type: string}}
        - &stream
          name: X-Stream
          in: header
          description: With any nonempty value, a response above 256 KiB is streamed, and is reset if the cluster fails meanwhile.
          schema: {type: string}
          example: "1"
      responses: &readResponses
        "200":
          description: The whole blob. If the cluster fails during a response above 10 MiB, the connection is reset.
          headers: &blobHeaders
            ETag: {required: true, description: The quoted blob ID., schema: {type: string, pattern: '^"[0-9a-f]{64}"$'}}
            Cache-Control: {required: true, schema: {type: string}}
            Accept-Ranges: {required: true, schema: {type: string, enum: [bytes]}}
            Server-Timing: {required: true, schema: {type: string}}
            X-Cache: {required: true, schema: {type: string, enum: [HIT, MISS]}}
            X-Request-Id: {required: true, description: On every response., schema: {type: string}}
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
        "401": *error
        "403": *error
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
    put: &putBlobWithID
      operationId: putBlobWithID
      summary: Store a blob, or answer 400 unless the body hashes to the ID
      security: *token
      parameters: *putParameters
      requestBody: *putBody
      responses: *putResponses
    delete: &deleteBlob
      operationId: deleteBlob
      summary: Delete a reference
      description: >-
        Every gateway stops serving a blob within 60 s of losing its last reference. The answer is 404 only if the
        reference never existed, or the nodes have dropped its record after the retention (promises.md).
      security: *token
      parameters:
        - *reference
        - *reservation
        - *era
        - {name: owner, in: query, description: "Selects another owner's reference, for a token that may delete all. The reference of format 1 has the empty owner.", schema: {type: string}}
        - {name: all, in: query, description: Deletes every owner's references., schema: {type: boolean}}
      responses:
        "204": {description: A quorum of shards holds the tombstone.}
        "400": *error
        "401": *error
        "403": *error
        "404": *error
        "409": *error
        "428": *error
        "503": *refusal
  /v1/blobs/{id}/{filename}:
    parameters:
      - *id
      - &filename
        name: filename
        in: path
        required: true
        description: Any name but certificate and extend. It does not affect the response.
        schema: {type: string}
    get: &getNamedBlob
      operationId: getNamedBlob
      summary: Read a blob under a file name
      parameters: *readParameters
      responses: *readResponses
  /v1/blobs/{id}/frames/{range}:
    parameters:
      - *id
      - &range {name: range, in: path, required: true, description: One byte range without its unit., schema: {type: string}, example: 0-1023}
    get: &getFrames
      operationId: getFrames
      summary: Read a range with a checksum after each 256 KiB
      parameters: [*stream]
      responses:
        "200":
          description: The frames that http-api.md describes.
          headers:
            X-Blob-Size: {required: true, schema: {type: integer, format: int64}}
          content: *blobContent
        "400": *error
        "401": *error
        "403": *error
        "404": *error
        "416": *error
        "451": *error
        "503": *refusal
  /v1/blobs/{id}/extend:
    parameters: [*id]
    post: &extendBlob
      operationId: extendBlob
      summary: Extend a reference's life
      security: *token
      parameters:
        - *reference
        - *reservation
        - *era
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
        "403": *error
        "404": *error
        "409": *error
        "428": *error
        "451": *error
        "503": *refusal
  /v1/blobs/{id}/publish:
    parameters: [*id]
    get: &getBlobNamedPublish
      operationId: getBlobNamedPublish
      summary: Read a blob under this file name
      parameters: *readParameters
      responses: *readResponses
    post: &publishBlob
      operationId: publishBlob
      summary: Make a reference public
      security: *token
      parameters: [*reference, *reservation, *era]
      responses: *certificateResponses
  /v1/blobs/{id}/references:
    parameters: [*id]
    get: &getBlobNamedReferences
      operationId: getBlobNamedReferences
      summary: Read a blob under this file name
      parameters: *readParameters
      responses: *readResponses
    post: &addReference
      operationId: addReference
      summary: Add or renew a reference to a blob that the caller can read, without its content
      security: *token
      parameters:
        - *ttl
        - *reference
        - *visibility
        - *reservation
        - *era
        - *uploadID
        - name: X-Verify-Slivers
          in: header
          description: With true, the nodes first read their slivers, and a blob that is damaged beyond repair gets 503.
          schema: {type: boolean}
      responses:
        <<: *putResponses
        "404": *error
  /v1/blobs/{id}/certificate:
    parameters: [*id]
    get: &getCertificate
      operationId: getCertificate
      summary: Certify a reference again
      description: A 200, 404 or 451 has the header X-Reference-State, which is live, ended or absent.
      security: *token
      parameters: [*reference]
      responses: *certificateResponses
  /v1/sites/{id}/{path}:
    parameters:
      - *id
      - &sitePath
        name: path
        in: path
        required: true
        description: A path in the manifest, with any number of segments. One that is empty or ends in / means its index.html.
        schema: {type: string}
    get: &getSiteFile
      operationId: getSiteFile
      summary: Read a file of a site like a blob, with the Content-Type and Content-Encoding of its manifest
      description: The ID is the manifest's. A blob that is no valid manifest gives 404 with the code invalid_manifest. See sites.md.
      parameters: *readParameters
      responses: *readResponses
  /v1/signed/{token}/blobs:
    parameters:
      - &signedToken {name: token, in: path, required: true, description: A JWT of an issuer (signed-tokens.md)., schema: {type: string}}
    put: {<<: *putBlob, operationId: putBlobSigned, security: []}
  /v1/signed/{token}/blobs/{id}:
    parameters: [*signedToken, *id]
    get: {<<: *getBlob, operationId: getBlobSigned, security: []}
    put: {<<: *putBlobWithID, operationId: putBlobWithIDSigned, security: []}
    delete: {<<: *deleteBlob, operationId: deleteBlobSigned, security: []}
  /v1/signed/{token}/blobs/{id}/{filename}:
    parameters: [*signedToken, *id, *filename]
    get: {<<: *getNamedBlob, operationId: getNamedBlobSigned, security: []}
  /v1/signed/{token}/blobs/{id}/frames/{range}:
    parameters: [*signedToken, *id, *range]
    get: {<<: *getFrames, operationId: getFramesSigned, security: []}
  /v1/signed/{token}/blobs/{id}/extend:
    parameters: [*signedToken, *id]
    post: {<<: *extendBlob, operationId: extendBlobSigned, security: []}
  /v1/signed/{token}/blobs/{id}/publish:
    parameters: [*signedToken, *id]
    get: {<<: *getBlobNamedPublish, operationId: getBlobNamedPublishSigned, security: []}
    post: {<<: *publishBlob, operationId: publishBlobSigned, security: []}
  /v1/signed/{token}/blobs/{id}/references:
    parameters: [*signedToken, *id]
    get: {<<: *getBlobNamedReferences, operationId: getBlobNamedReferencesSigned, security: []}
    post: {<<: *addReference, operationId: addReferenceSigned, security: []}
  /v1/signed/{token}/blobs/{id}/certificate:
    parameters: [*signedToken, *id]
    get: {<<: *getCertificate, operationId: getCertificateSigned, security: []}
  /v1/signed/{token}/sites/{id}/{path}:
    parameters: [*signedToken, *id, *sitePath]
    get: {<<: *getSiteFile, operationId: getSiteFileSigned, security: [], description: "The token needs the site as its claim blob, and no scope but read."}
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
                  cluster_id: {type: string, description: The value for the claim aud of a signed token.}
        "503": *refusal
  /v1/token:
    get:
      operationId: describeToken
      summary: Get the owner and the rights of the caller's token
      security: *token
      responses:
        "200":
          description: The token is valid.
          content:
            application/json:
              schema:
                type: object
                required: [owner, can_delete, can_delete_all]
                properties:
                  owner: {type: string}
                  can_delete: {type: boolean}
                  can_delete_all: {type: boolean}
                  issuer: {type: string, description: The claim iss of a signed token.}
                  scope: {type: string, description: The rights of a signed token.}
                  is_s3_service: {type: boolean}
                  fingerprint: {type: string, description: Identifies a service token.}
                  service_token_names:
                    type: object
                    description: For a service token, the name of each unrevoked one by its fingerprint.
                    additionalProperties: {type: string}
        "401": *error
        "503": *refusal
  /v1/references:
    get:
      operationId: listReferences
      summary: List every owner's references of S3, with a service token
      security: *token
      parameters:
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - name: quorum
          in: query
          description: If false, f + 1 shards of each partition suffice. The list can then lack references younger than the tombstone retention, and have deleted ones.
          schema: {type: boolean, default: true}
      responses:
        "200":
          description: One page, in the order of the blob IDs. It may be empty without being the last.
          content: &referencePage
            application/json:
              schema:
                type: object
                required: [references]
                properties:
                  next_cursor: {type: string, description: Absent from the last page.}
                  references:
                    type: array
                    items:
                      type: object
                      required: [blob_id, size, owner, reference, visibility, expires_at, is_live]
                      properties:
                        blob_id: {$ref: "#/components/schemas/BlobID"}
                        size: {type: integer, format: int64}
                        owner: {type: string}
                        reference: {type: string}
                        visibility: {$ref: "#/components/schemas/Visibility"}
                        expires_at: {type: string, format: date-time, nullable: true}
                        is_live: {type: boolean, description: False if only some of the nodes have its deletion or it has just expired.}
        "400": *error
        "401": *error
        "403": *error
        "503": *refusal
  /v1/references/{id}:
    parameters: [*id]
    get:
      operationId: listBlobReferences
      summary: List every owner's references to a blob, with a token that may delete all
      security: *token
      responses:
        "200":
          description: The unexpired references, ordered by owner and name, in one page.
          content: *referencePage
        "400": *error
        "401": *error
        "403": *error
        "409": *error
        "503": *refusal
  /v1/format:
    get:
      operationId: getFormat
      summary: Get the active format
      responses:
        "200":
          description: The cluster accepts named and private references.
          content:
            application/json:
              schema:
                type: object
                required: [format]
                properties:
                  format: {type: integer}
        "404":
          description: The cluster is in format 1.
        "503": *refusal
  /healthz:
    get:
      operationId: getLiveness
      summary: Check that the process runs
      parameters:
        - name: X-Upload-Id
          in: header
          description: Also check that the gateway is processing the PUT with this header. Send the token with it.
          schema: {type: string}
      responses:
        "200": &healthy
          description: The check passed.
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
        "401": *error
        "404": *error
        "503": *refusal
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the gateway has a committee and is not shutting down
      responses:
        "200": *healthy
        "503": *refusal
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: A stored token, or a JWT of an issuer (signed-tokens.md). A service token of S3 acts for the owner in the request header X-Owner.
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
      description: A duration with the units s, m, h, d and w, or none for no expiry.
      example: 30d
    Visibility: {type: string, enum: [public, private]}
    CertifiedBlob:
      type: object
      additionalProperties: false
      required: [blob_id, size, expires_at, owner, reference, visibility, certificate]
      properties:
        blob_id: {$ref: "#/components/schemas/BlobID"}
        size: {type: integer, format: int64, minimum: 0}
        expires_at: {type: string, format: date-time, nullable: true, description: "The effective expiry, or null."}
        owner: {type: string, description: Empty for the reference of a blob that was stored in format 1.}
        reference: {type: string}
        visibility: {$ref: "#/components/schemas/Visibility"}
        certificate: {type: string, format: byte}
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            [malformed, unauthorized, forbidden, not_found, invalid_manifest, unknown_route, unknown_upload, gateway_silent, method_not_allowed, timeout,
             visibility_conflict, format_not_activated, precondition_failed, too_large,
             range_not_satisfiable, reservation_required, reservation_overtaken, blocked, content_lost, overloaded, superseded, unavailable]
        message: {type: string}
