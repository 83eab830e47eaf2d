// Command browser-upload serves a page that uploads a file to an S3 bucket in presigned parts, and resumes after an
// interruption. The page never sees the secret key.
//
// It listens on loopback and trusts every caller. A real application authenticates its users, and chooses their keys.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const maxPartCount = 10000

//go:embed index.html
var page []byte

// upload is the body of every request of the page.
type upload struct {
	Key, ContentType, UploadID string
	PartCount                  int32
	// ETags are those of all parts. The page keeps them, because a completed upload has no parts to list.
	ETags []string
}

type server struct {
	client *s3.Client
	bucket string
}

func (s *server) createUpload(ctx context.Context, u upload) (any, error) {
	output, err := s.client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &s.bucket, Key: &u.Key, ContentType: &u.ContentType})
	if err != nil {
		return nil, err
	}
	return output.UploadId, nil
}

func (s *server) listParts(ctx context.Context, u upload) (parts []types.CompletedPart, _ error) {
	input := &s3.ListPartsInput{Bucket: &s.bucket, Key: &u.Key, UploadId: &u.UploadID}
	for pages := s3.NewListPartsPaginator(s.client, input); pages.HasMorePages(); {
		output, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, part := range output.Parts {
			parts = append(parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag})
		}
	}
	return parts, nil
}

// signMissingParts returns a presigned URL for the number of each part that is not stored.
func (s *server) signMissingParts(ctx context.Context, u upload) (any, error) {
	parts, err := s.listParts(ctx, u)
	if err != nil {
		return nil, err
	}
	urls, signer := map[int32]string{}, s3.NewPresignClient(s.client, s3.WithPresignExpires(24*time.Hour))
	for number := int32(1); number <= min(u.PartCount, maxPartCount); number++ {
		signed, err := signer.PresignUploadPart(ctx,
			&s3.UploadPartInput{Bucket: &s.bucket, Key: &u.Key, UploadId: &u.UploadID, PartNumber: &number})
		if err != nil {
			return nil, err
		}
		urls[number] = signed.URL
	}
	for _, part := range parts {
		delete(urls, *part.PartNumber)
	}
	return urls, nil
}

// listETags returns the ETag of each stored part.
func (s *server) listETags(ctx context.Context, u upload) (any, error) {
	parts, err := s.listParts(ctx, u)
	var etags []string
	for _, part := range parts {
		etags = append(etags, *part.ETag)
	}
	return etags, err
}

// completeUpload returns the blob ID, also when it is repeated.
func (s *server) completeUpload(ctx context.Context, u upload) (any, error) {
	var parts []types.CompletedPart
	for i, etag := range u.ETags {
		parts = append(parts, types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: &etag})
	}
	output, err := s.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &s.bucket, Key: &u.Key, UploadId: &u.UploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	if err != nil {
		return nil, err
	}
	return awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header.Get("X-Gimbal-Blob-Id"), nil
}

// newJSONHandler answers a failure with the status that S3 gave, or 502.
func newJSONHandler(handle func(context.Context, upload) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var u upload
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&u); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		result, err := handle(r.Context(), u)
		if refusal, _ := errors.AsType[*smithyhttp.ResponseError](err); refusal != nil && refusal.HTTPStatusCode() >= 400 {
			http.Error(w, err.Error(), refusal.HTTPStatusCode())
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		} else if err := json.NewEncoder(w).Encode(result); err != nil {
			log.Print(err)
		}
	}
}

func main() {
	port := flag.String("port", "8000", "port of the page; 0 picks a free one")
	flag.Parse()
	endpoint, accessKey := os.Getenv("AWS_ENDPOINT_URL"), os.Getenv("AWS_ACCESS_KEY_ID")
	if flag.NArg() != 1 || endpoint == "" || accessKey == "" {
		log.Fatal("usage: browser-upload [-port N] BUCKET, with AWS_ENDPOINT_URL and a key in the environment")
	}
	s := &server{bucket: flag.Arg(0), client: s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
	})}
	// The host in each pattern keeps out a page of another site whose name resolves to loopback.
	mux := http.NewServeMux()
	mux.HandleFunc("GET 127.0.0.1/{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) })
	mux.Handle("POST 127.0.0.1/create", newJSONHandler(s.createUpload))
	mux.Handle("POST 127.0.0.1/sign", newJSONHandler(s.signMissingParts))
	mux.Handle("POST 127.0.0.1/etags", newJSONHandler(s.listETags))
	mux.Handle("POST 127.0.0.1/complete", newJSONHandler(s.completeUpload))
	listener, err := net.Listen("tcp", "127.0.0.1:"+*port)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("open http://%s", listener.Addr())
	log.Fatal(http.Serve(listener, http.NewCrossOriginProtection().Handler(mux)))
}
