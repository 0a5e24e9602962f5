apiVersion: v2
name: stemma
description: A replicated metrics store
version: 0.8.0
appVersion: 0.8.0
