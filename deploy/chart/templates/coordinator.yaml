{{- $settings := .Values.coordinator }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- include "exactring.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Workers retry by themselves, and a terminating coordinator needs them for its last save.
  publishNotReadyAddresses: true
  selector:
    {{- include "exactring.selector" . | nindent 4 }}
    app.kubernetes.io/component: coordinator
  ports:
    - {name: coordinator, port: 7400, appProtocol: tcp}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- include "exactring.labels" . | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep  # like the claims of the StatefulSets
spec: {{- include "exactring.claimSpec" $settings.storage | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "exactring.coordinatorJobName" . }}
  labels:
    {{- include "exactring.labels" . | nindent 4 }}
    app.kubernetes.io/component: coordinator
spec:
  backoffLimit: {{ int $settings.backoffLimit }}
  podReplacementPolicy: Failed  # a terminating pod still has the run directory's lock
  podFailurePolicy:
    rules:
      - action: Ignore
        onPodConditions: [{type: DisruptionTarget, status: "True"}]
      - action: FailJob  # bad input, an overflow or a hash mismatch would only repeat
        onExitCodes: {containerName: coordinator, operator: In, values: [2, 3, 4]}
  template:
    metadata:
      labels:
        {{- include "exactring.labels" . | nindent 8 }}
        app.kubernetes.io/component: coordinator
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "exactring.memberPodSettings" . | nindent 6 }}
      restartPolicy: Never
      terminationGracePeriodSeconds: {{ int $settings.terminationGracePeriodSeconds }}
      nodeSelector: {{ toJson $settings.nodeSelector }}
      tolerations: {{ toJson $settings.tolerations }}
      containers:
        - name: coordinator
          {{- include "exactring.memberContainerSettings" . | nindent 10 }}
            {{- with .Values.secrets.signingKey }}
            - name: EXACTRING_SIGNING_KEY_PASSPHRASE
              valueFrom: {secretKeyRef: {name: {{ quote . }}, key: passphrase, optional: true}}
            {{- end }}
          args:
            - exactring
            - coordinator
            - /run/exactring/files/job.toml
            - --run-dir=/var/lib/exactring
            - --listen=*:7400
            - --advertise=$(POD_IP)
            - --credentials=/run/exactring/credentials
            - --min-workers={{ include "exactring.minWorkers" . }}
            - --retire-after={{ int $settings.retireAfterSeconds }}
            - {{ print "--backup=" .Values.backup | quote }}
            - {{ print "--output=" .Values.output | quote }}
            - --exit-when-done
            {{- if .Values.secrets.signingKey }}
            - --signing-key=/run/exactring/signing-key/key.pem
            {{- end }}
            {{- range $settings.validate }}
            - {{ print "--validate=" . | quote }}
            {{- end }}
            {{- range $settings.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: coordinator, containerPort: 7400}
          # Copying the job's inputs may take long. An httpGet probe has no certificate.
          startupProbe:
            exec: &health
              command: [python, /run/exactring/files/check_health.py, "7400", /run/exactring/credentials]
            periodSeconds: 2
            timeoutSeconds: 15
            failureThreshold: 900
          livenessProbe:
            exec: *health
            periodSeconds: 20
            timeoutSeconds: 15
            failureThreshold: 6
          resources: {{ toJson $settings.resources }}
          volumeMounts:
            {{- include "exactring.memberMounts" . | nindent 12 }}
            - {name: files, mountPath: /run/exactring/files, readOnly: true}
            {{- if .Values.secrets.signingKey }}
            - {name: signing-key, mountPath: /run/exactring/signing-key, readOnly: true}
            {{- end }}
      volumes:
        {{- include "exactring.memberVolumes" . | nindent 8 }}
        - {name: data, persistentVolumeClaim: {claimName: {{ .Release.Name }}-coordinator}}
        - {name: files, configMap: {name: {{ .Release.Name }}-files}}
        {{- with .Values.secrets.signingKey }}
        - {name: signing-key, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
        {{- end }}
