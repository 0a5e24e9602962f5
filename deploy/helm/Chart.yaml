apiVersion: v2
name: stemma
description: A replicated metrics store
version: 0.9.0
appVersion: 0.9.0
