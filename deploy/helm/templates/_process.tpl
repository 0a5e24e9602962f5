{{- define "stemma.labels" -}}
app.kubernetes.io/name: stemma
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The domain in which a role's pods have their names. */}}
{{- define "stemma.domain" -}}
{{ .root.Release.Name }}-{{ .role }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{- define "stemma.controls" -}}
{{- $domain := include "stemma.domain" (dict "root" . "role" "control") -}}
{{- range $i, $zone := .Values.zones }}{{ if $i }},{{ end }}{{ $.Release.Name }}-control-{{ $zone }}-0.{{ $domain }}:9410{{ end -}}
{{- end }}

{{/* The StatefulSet of one role in one zone. Keepers are nodes with a set of their own. */}}
{{- define "stemma.process" -}}
{{- $values := .root.Values }}
{{- $kind := ternary "keeper" .role (hasKey . "keeper") }}
{{- $own := get $values $kind }}
{{- $set := ternary (print "keeper-" .zone) .zone (eq $kind "keeper") }}
{{- $isNode := eq .role "node" }}
{{- $host := printf "$(STEMMA_ID).%s" (include "stemma.domain" .) -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .root.Release.Name }}-{{ $kind }}-{{ .zone }}
  labels: {{- include "stemma.labels" . | nindent 4 }}
spec:
  serviceName: {{ .root.Release.Name }}-{{ .role }}
  replicas: {{ ternary $own.perZone 1 $isNode }}
  # No node is ready before the cluster has formed, so none may wait for another.
  podManagementPolicy: Parallel
  # A rolling update would restart a pod in every zone at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "stemma.labels" . | nindent 6 }}
      zone: {{ $set | quote }}
  template:
    metadata:
      labels: {{- include "stemma.labels" . | nindent 8 }}
        zone: {{ $set | quote }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      imagePullSecrets: {{ toJson $values.imagePullSecrets }}
      tolerations: {{ toJson $own.tolerations }}
      nodeSelector:
        {{ $values.zoneLabel }}: {{ .zone | quote }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "stemma.labels" . | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ .role }}
          image: {{ required "set image to one built from deploy/Dockerfile" $values.image | quote }}
          args:
            - {{ .role }}
            - --dir=/data/{{ .role }}
            {{- if $isNode }}
            - --zone={{ .zone }}
            {{- if $values.keeper.perZone }}
            - --role={{ ternary "keeper" "member" (eq $kind "keeper") }}
            {{- end }}
            - --listen=0.0.0.0:9400
            - --url=https://{{ $host }}:9400
            - --peer-listen=0.0.0.0:9401
            - --advertise={{ $host }}:9401
            - --seal=/seal/node
            - --limits=/limits/limits.yml
            {{- else }}
            - --listen=0.0.0.0:9410
            - --advertise={{ $host }}:9410
            - --etcd-listen=0.0.0.0:9411
            - --metrics-listen=0.0.0.0:9412
            {{- end }}
            {{- range $own.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: STEMMA_ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: STEMMA_CLUSTER, value: {{ .root.Release.Name | quote }}}
            - {name: STEMMA_CONTROL, value: {{ include "stemma.controls" .root | quote }}}
            - {name: STEMMA_CREDENTIALS, value: /credentials/}
            {{- if and $isNode $values.sharedMachines }}
            - {name: STEMMA_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- end }}
            {{- range $own.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: https, containerPort: {{ ternary 9400 9412 $isNode }}}
          # A start may take half an hour to replay its log.
          startupProbe:
            httpGet: {path: /-/healthy, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /-/healthy, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # The clients' Service follows this too, and must have nodes while S3 is away.
          readinessProbe:
            httpGet: {path: "/-/ready{{ if $isNode }}?exclude=s3{{ end }}", port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson $own.resources }}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if $isNode }}
            - {name: seal, mountPath: /seal}
            - {name: limits, mountPath: /limits, readOnly: true}
            {{- end }}
      volumes:
        - name: credentials
          secret: {secretName: {{ required "set credentialsSecret to a Secret with the files of secrets/node" $values.credentialsSecret | quote }}}
        - {name: tmp, emptyDir: {}}
        {{- if $isNode }}
        - {name: seal, emptyDir: {medium: Memory}}
        - {name: limits, configMap: {name: {{ .root.Release.Name }}-limits}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $own.storage }}}}
{{- end }}
