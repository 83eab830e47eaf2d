// Command example stores a blob and reads it back.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/vanterra/gimbal/client"
)

func main() {
	gimbal, err := client.New(client.Config{URL: os.Getenv("GIMBAL_GATEWAY"), Token: os.Getenv("GIMBAL_TOKEN")})
	exitOnError(err)
	certificate, err := gimbal.PutBytes(context.Background(), []byte("hello"))
	exitOnError(err)
	content, err := gimbal.Get(context.Background(), certificate.ID)
	exitOnError(err)
	fmt.Println(certificate.ID, string(content))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
