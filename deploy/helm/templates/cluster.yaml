{{- if or (not (has (len .Values.zones) (list 3 5))) (ne (len (uniq .Values.zones)) (len .Values.zones)) }}
{{- fail "set zones to three or five different values of zoneLabel" }}
{{- end }}
{{- range $role := list "control" "node" }}
{{- $of := dict "root" $ "role" $role }}
{{- range $.Values.zones }}
---
{{ include "stemma.process" (dict "root" $ "role" $role "zone" .) }}
{{- if and (eq $role "node") $.Values.keeper.perZone }}
---
{{ include "stemma.process" (dict "root" $ "role" $role "zone" . "keeper" true) }}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "stemma.labels" $of | nindent 4 }}
spec:
  clusterIP: None
  # Peers must reach a process that is not ready, or it never would be.
  publishNotReadyAddresses: true
  selector: {{- include "stemma.labels" $of | nindent 4 }}
  ports:
    - {name: https, port: {{ ternary 9400 9412 (eq $role "node") }}}
---
# One budget covers all zones, since two pods of different zones may hold the same rows. A restarted node is unready until it is warm.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "stemma.labels" $of | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "stemma.labels" $of | nindent 6 }}
{{- end }}
{{- $nodes := dict "root" $ "role" "node" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "stemma.labels" $nodes | nindent 4 }}
spec:
  sessionAffinity: {{ .Values.sessionAffinity }}
  selector: {{- include "stemma.labels" $nodes | nindent 4 }}
  ports:
    - {name: https, port: 9400}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-limits
  labels: {{- include "stemma.labels" $nodes | nindent 4 }}
data:
  limits.yml: {{ toJson .Values.limits | quote }}
