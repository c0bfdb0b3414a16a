package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"

	"quorate/internal/platform/timeutil"
)

const (
	defaultS3Endpoint  = "https://s3.amazonaws.com"
	maxS3Attempts      = 4
	listPageSize       = 1000
	conflictRetryDelay = 50 * time.Millisecond
)

type s3Store struct {
	client         *minio.Client
	bucket, prefix string
	storageClass   string
	encryption     encrypt.ServerSide // It is nil for the bucket's default.
}

func openS3Store(storeURL *url.URL) (*s3Store, error) {
	parameters, err := url.ParseQuery(storeURL.RawQuery)
	if err != nil {
		return nil, err
	}
	for name := range parameters {
		if !slices.Contains([]string{"endpoint", "region", "credentials", "storage-class", "kms-key"}, name) {
			return nil, fmt.Errorf("the URL has the parameter %q, expected endpoint, region, credentials, storage-class or kms-key", name)
		}
	}
	endpoint, err := url.Parse(
		cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultS3Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the S3 endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	provider, err := selectCredentials(parameters.Get("credentials"))
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: provider, Secure: endpoint.Scheme == "https", MaxRetries: maxS3Attempts,
		Region: cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	store := &s3Store{client: client, bucket: storeURL.Host, prefix: strings.Trim(storeURL.Path, "/"), storageClass: parameters.Get("storage-class")}
	if slices.Contains([]string{"GLACIER", "DEEP_ARCHIVE"}, store.storageClass) {
		return nil, fmt.Errorf("the storage class %s cannot be read at once, and the cluster reads its archive", store.storageClass)
	}
	if keyID := parameters.Get("kms-key"); keyID != "" && err == nil {
		store.encryption, err = encrypt.NewSSEKMS(keyID, nil)
	}
	return store, err
}

func selectCredentials(source string) (*credentials.Credentials, error) {
	switch source {
	case "":
		return credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}), nil
	case "iam":
		return credentials.NewIAM(""), nil
	}
	return nil, errors.New("the URL parameter credentials must be iam or absent")
}

func (s *s3Store) Put(ctx context.Context, name string, content []byte) error {
	return s.putObject(ctx, name, content, minio.PutObjectOptions{})
}

func (s *s3Store) Create(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	for attempt := 1; ; attempt++ {
		err := s.putObject(ctx, name, content, options)
		switch response := minio.ToErrorResponse(err); {
		case response.StatusCode == http.StatusPreconditionFailed:
			return fmt.Errorf("%s: %w", name, fs.ErrExist)
		case isConditionUnsupported(response):
			return s.putIfMissing(ctx, name, content)
		// S3 answers 409 to one of two concurrent conditional writes, and asks for a retry.
		case response.StatusCode != http.StatusConflict || attempt == maxS3Attempts || !timeutil.Sleep(ctx, conflictRetryDelay):
			return err
		}
	}
}

// isConditionUnsupported reports whether the server refused the header If-None-Match itself. The status 400 alone
// does not say so: it also reports a damaged or incomplete upload.
func isConditionUnsupported(response minio.ErrorResponse) bool {
	namesHeader := strings.Contains(strings.ToLower(response.Message), "if-none-match")
	return response.StatusCode == http.StatusNotImplemented ||
		response.StatusCode == http.StatusBadRequest && (response.Code == minio.NotImplemented || namesHeader)
}

// putIfMissing is Create for a server without conditional writes. It is not atomic.
func (s *s3Store) putIfMissing(ctx context.Context, name string, content []byte) error {
	_, err := s.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return s.Put(ctx, name, content)
	}
	return cmp.Or(err, fmt.Errorf("%s: %w", name, fs.ErrExist))
}

func (s *s3Store) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true // A bucket with Object Lock requires a checksum.
	options.StorageClass, options.ServerSideEncryption = s.storageClass, s.encryption
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), bytes.NewReader(content), int64(len(content)), options)
	return err
}

func (s *s3Store) Get(ctx context.Context, name string) ([]byte, error) {
	body, information, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, path.Join(s.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if err := checkObjectSize(name, information.Size); err != nil {
		return nil, err
	}
	content := make([]byte, information.Size)
	_, err = io.ReadFull(body, content)
	return content, err
}

func (s *s3Store) GetModificationTime(ctx context.Context, name string) (time.Time, error) {
	information, err := s.client.StatObject(ctx, s.bucket, path.Join(s.prefix, name), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return information.LastModified, err
}

func (s *s3Store) List(ctx context.Context, directory, startAfter string) (names []string, hasMore bool, _ error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(s.prefix, directory)+"/", "/")}
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, false, object.Err
		}
		if name := path.Base(object.Key); object.Key != options.Prefix && name > startAfter {
			names = append(names, name)
		}
		if hasMore = len(names) == listPageSize; hasMore {
			break
		}
	}
	slices.Sort(names)
	return names, hasMore, ctx.Err() // The iterator ends without an error when ctx does.
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	return s.client.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{})
}
