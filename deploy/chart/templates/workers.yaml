{{- $workers := .Values.workers }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-stable
  labels: {{- include "exactring.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "exactring.selector" . | nindent 6 }}
      exactring/class: stable
{{- range $group := (include "exactring.workerGroups" . | fromYaml).groups }}
{{- $settings := index $workers $group.class }}
{{- $isStable := eq $group.class "stable" }}
{{- $nodeSelector := deepCopy $settings.nodeSelector }}
{{- with $group.zone }}{{ $_ := set $nodeSelector "topology.kubernetes.io/zone" . }}{{ end }}
---
apiVersion: apps/v1
kind: {{ $isStable | ternary "StatefulSet" "Deployment" }}
metadata:
  name: {{ $group.name }}
  labels: {{- include "exactring.labels" $ | nindent 4 }}
spec:
  replicas: {{ $group.count }}
  selector:
    matchLabels:
      {{- include "exactring.selector" $ | nindent 6 }}
      exactring/group: {{ $group.name }}
  {{- if $isStable }}
  serviceName: {{ $group.name }}  # no such Service: workers connect to each other by address
  podManagementPolicy: Parallel
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "exactring.claimSpec" $settings.storage | nindent 8 }}
  {{- else }}
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 25%}  # an extra pod may find no free node
  {{- end }}
  template:
    metadata:
      labels:
        {{- include "exactring.labels" $ | nindent 8 }}
        app.kubernetes.io/component: worker
        exactring/class: {{ $group.class }}
        exactring/group: {{ $group.name }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "exactring.memberPodSettings" $ | nindent 6 }}
      terminationGracePeriodSeconds: {{ int $workers.terminationGracePeriodSeconds }}
      nodeSelector: {{ toJson $nodeSelector }}
      tolerations: {{ toJson $settings.tolerations }}
      {{- if $workers.onePodPerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "exactring.selector" $ | nindent 18 }}
                  app.kubernetes.io/component: worker
      {{- end }}
      containers:
        - name: worker
          {{- include "exactring.memberContainerSettings" $ | nindent 10 }}
          # No --exit-when-done: the kubelet would restart the container. See scale-down.yaml.
          args:
            - exactring
            - worker
            - --coordinator=https://{{ $.Release.Name }}-coordinator:7400
            - --data-dir=/var/lib/exactring
            - --machine=$(POD_NAME)
            - --listen=*:7500
            - --advertise=$(POD_IP)
            - --credentials=/run/exactring/credentials
            - --threads={{ int $workers.threads }}
            {{- with $group.zone }}
            - {{ print "--zone=" . | quote }}
            {{- end }}
            {{- if not $isStable }}
            - --preemptible
            {{- end }}
            {{- range $workers.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: worker, containerPort: 7500}
          # No liveness probe: `worker` itself restarts a process that has died or is blocked.
          readinessProbe: {tcpSocket: {port: worker}, periodSeconds: 5, timeoutSeconds: 3}
          resources: {{ toJson $workers.resources }}
          volumeMounts: {{- include "exactring.memberMounts" $ | nindent 12 }}
      volumes:
        {{- include "exactring.memberVolumes" $ | nindent 8 }}
        {{- if not $isStable }}
        - {name: data, emptyDir: {}}
        {{- end }}
{{- end }}
