{{- /* A StatefulSet's name has at most 52 characters, and a Job's 63. */}}
{{- if gt (len .Release.Name) 40 }}
{{- fail (printf "the release name %s is longer than 40 characters" .Release.Name) }}
{{- end }}
{{- range $name := list "backup" "output" }}
{{- $path := index $.Values $name }}
{{- $isShared := hasPrefix "s3://" $path }}
{{- range $.Values.extraVolumeMounts }}
{{- $isShared = or $isShared (hasPrefix (printf "%s/" (trimSuffix "/" .mountPath)) $path) }}
{{- end }}
{{- if not $isShared }}
{{- fail (printf "%s is %s, which is neither s3:// nor under a mountPath of extraVolumeMounts" $name $path) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-files
  labels: {{- include "exactring.labels" . | nindent 4 }}
data:
  job.toml: {{ toJson .Values.job }}
  {{- (.Files.Glob "files/*.py").AsConfig | nindent 2 }}
