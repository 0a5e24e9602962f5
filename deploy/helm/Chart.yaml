apiVersion: v2
name: stemma
description: A replicated metrics store
version: 0.7.1
appVersion: 0.7.1
