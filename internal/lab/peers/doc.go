// Package peers measures Gimbal, MinIO, SeaweedFS and nginx one after another, on the same links,
// corpus and load generator.
//
// This work runs by default:
//
//   - steady: 16 nodes at 100 Mbit/s, 72 uniform reads/s, no cache, no retries.
//   - slow-rebuild: The same, with one link at 10 Mbit/s and another node rebuilding from an empty disk.
//   - cold-cpu: Uncapped, 256 connections in a closed loop; CPU of all server processes per delivered GB.
//   - cached-cpu: The same from Gimbal's cache, and from nginx with sendfile.
//   - small-cpu: cold-cpu with 200 KB blobs on 100 nodes; CPU per read.
//   - small-cpu-30: The same in an open loop, at 30% of each system's own peak rate.
//
// The following work runs only if --work names it. It compares Gimbal's --interfaces with MinIO's S3 in a closed loop
// on uncapped links, each on a new cluster. gimbal-s3 must lie beside gimbal. --scale multiplies the bytes, and --set
// cluster.nodes=64 widens the cluster.
//
//   - upload-small and upload-single: 4,000 and 300 blobs of 200 KB, 64 and 1 at a time, through http, put and s3.
//   - upload-large: 16 blobs of 100 MB, 4 at a time, through the same interfaces.
//   - upload-multipart: one blob of 500 MB, through aws s3 cp.
//   - read-small and read-large: cold blobs of 200 KB and 4 MB, 64 and 16 at a time, through http, private and s3.
//
// CPU time and fsyncs are the servers', per blob, until the links are idle again; fsyncs need the kernel's system call
// tracepoints. Peak is the growth of the files per uploaded byte. Requests are not retried, S3 payloads are unsigned
// except by aws, and every acknowledged blob is read back.
//
// MinIO's first node is its entry point, so its node bytes include the responses. It needs a --dir outside the root
// file system. --congestion-control needs an algorithm that the host lists in net.ipv4.tcp_allowed_congestion_control.
package peers
