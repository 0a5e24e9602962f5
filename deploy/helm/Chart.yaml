apiVersion: v2
name: stemma
description: A replicated metrics store
version: 0.7.0
appVersion: 0.7.0
