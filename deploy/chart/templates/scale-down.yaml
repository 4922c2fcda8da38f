{{- /* Frees the workers' nodes once the coordinator's Job has ended (journal/kubernetes.md). */}}
{{- $name := print .Release.Name "-scale-down" }}
{{- $jobName := include "exactring.coordinatorJobName" . }}
{{- $groups := (include "exactring.workerGroups" . | fromYaml).groups }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- include "exactring.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  labels: {{- include "exactring.labels" . | nindent 4 }}
rules:
  - {apiGroups: [batch], resources: [jobs], resourceNames: [{{ $jobName }}], verbs: [get]}
  {{- range $groups }}
  - {apiGroups: [apps], resources: [{{ .resource }}/scale], resourceNames: [{{ .name }}], verbs: [patch]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  labels: {{- include "exactring.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ .Release.Revision }}
  labels:
    {{- include "exactring.labels" . | nindent 4 }}
    app.kubernetes.io/component: scale-down
spec:
  backoffLimit: 1000  # it must outlast the coordinator
  template:
    metadata:
      labels:
        {{- include "exactring.labels" . | nindent 8 }}
        app.kubernetes.io/component: scale-down
    spec:
      {{- include "exactring.podSettings" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.coordinator.nodeSelector }}
      tolerations: {{ toJson .Values.coordinator.tolerations }}
      containers:
        - name: scale-down
          {{- include "exactring.containerSettings" . | nindent 10 }}
          args:
            - python
            - /run/exactring/files/scale_down.py
            - {{ $jobName }}
            {{- range $groups }}
            - {{ .resource }}/{{ .name }}
            {{- end }}
          resources:
            requests: {cpu: 10m, memory: 128Mi}
            limits: {memory: 256Mi}
          volumeMounts:
            - {name: files, mountPath: /run/exactring/files, readOnly: true}
      volumes:
        - {name: files, configMap: {name: {{ .Release.Name }}-files}}
