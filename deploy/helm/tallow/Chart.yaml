apiVersion: v2
name: tallow
description: A partitioned, primary-backup store that speaks the Redis protocol
version: 0.1.0
kubeVersion: ">=1.30.0-0"
