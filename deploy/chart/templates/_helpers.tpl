{{- define "exactring.selector" -}}
app.kubernetes.io/name: exactring
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "exactring.labels" -}}
{{ include "exactring.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{/* A Job's pod template is immutable, so each revision has its own. */}}
{{- define "exactring.coordinatorJobName" -}}
{{ .Release.Name }}-coordinator-{{ .Release.Revision }}
{{- end }}

{{/*
One StatefulSet and one Deployment for each zone, because a pod cannot read its node's labels.
The preemptible workers continue the stable ones' round robin, so the zones have equal totals.
*/}}
{{- define "exactring.workerGroups" -}}
{{- $zones := .Values.zones | default (list "") }}
{{- $offset := 0 }}
groups:
{{- range $class := list "stable" "preemptible" }}
{{- $count := int (index $.Values.workers $class).count }}
{{- range $index, $zone := $zones }}
{{- $position := mod (sub (add $index (len $zones)) (mod $offset (len $zones))) (len $zones) }}
  - name: {{ $.Release.Name }}-{{ $class }}-{{ $index }}
    class: {{ $class }}
    resource: {{ eq $class "stable" | ternary "statefulsets" "deployments" }}
    zone: {{ $zone | quote }}
    count: {{ div (sub (add $count (len $zones)) (add $position 1)) (len $zones) }}
{{- end }}
{{- $offset = $count }}
{{- end }}
{{- end }}

{{- define "exactring.minWorkers" -}}
{{- $total := add .Values.workers.stable.count .Values.workers.preemptible.count }}
{{- $count := int .Values.coordinator.minWorkers | default (add1 (div $total 2)) }}
{{- if lt $total 2 }}
{{- fail (printf "workers.stable.count and workers.preemptible.count total %d; a save needs 2" $total) }}
{{- end }}
{{- if gt $count $total }}
{{- fail (printf "coordinator.minWorkers is %d, but there are only %d workers" $count $total) }}
{{- end }}
{{- $count }}
{{- end }}

{{- define "exactring.podSettings" -}}
enableServiceLinks: false
securityContext: {{ toJson .Values.podSecurityContext }}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- end }}

{{- define "exactring.containerSettings" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The next four are common to the coordinator and the workers, the cluster's members. */}}
{{- define "exactring.memberPodSettings" -}}
{{ include "exactring.podSettings" . }}
automountServiceAccountToken: false
{{- with .Values.serviceAccountName }}
serviceAccountName: {{ quote . }}
{{- end }}
{{- end }}

{{/* It ends inside the list of variables. */}}
{{- define "exactring.memberContainerSettings" -}}
{{ include "exactring.containerSettings" . }}
{{- with .Values.secrets.environment }}
envFrom:
  - secretRef: {name: {{ quote . }}}
{{- end }}
env:
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  {{- range .Values.extraEnv }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "exactring.memberMounts" -}}
- {name: data, mountPath: /var/lib/exactring}
- {name: temporary, mountPath: /tmp}
- {name: credentials, mountPath: /run/exactring/credentials, readOnly: true}
{{- range .Values.extraVolumeMounts }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "exactring.memberVolumes" -}}
- {name: temporary, emptyDir: {}}
- name: credentials
  secret: {secretName: {{ quote .Values.secrets.credentials }}, defaultMode: 0440}
{{- range .Values.extraVolumes }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "exactring.claimSpec" -}}
accessModes: [{{ .accessMode }}]
resources: {requests: {storage: {{ quote .size }}}}
{{- if kindIs "string" .className }}
storageClassName: {{ quote .className }}
{{- end }}
{{- end }}
