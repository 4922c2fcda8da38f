apiVersion: v2
name: exactring
description: One training job, from a job file to a signed bundle
type: application
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.29.0-0"
