{{- $labels := dict "app.kubernetes.io/name" .Chart.Name "app.kubernetes.io/instance" .Release.Name | toJson }}
{{- $security := "{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  # A kit is one identity, so it runs once.
  replicas: 1
  # With OrderedReady, an unready pod would block the upgrade that fixes it.
  podManagementPolicy: Parallel
  serviceName: {{ .Release.Name }}
  selector:
    matchLabels: {{ $labels }}
  volumeClaimTemplates:
    # The kit has its own volume, so that what it has recorded outlives the data.
    {{- range $name, $size := dict "kit" "1Gi" "data" .Values.stateSize }}
    - metadata: {name: {{ $name }} }
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ toJson $.Values.storageClassName }}
        resources:
          requests: {storage: {{ $size }} }
    {{- end }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        # A changed configuration restarts the pod.
        checksum/values: {{ toJson .Values | sha256sum | quote }}
    spec:
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.nodeSelector }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # A kit must be writable, and a Secret is not. Each rename makes a copy atomic. A file that
        # the process has changed stays until the Secret's file changes, as /kit/applied shows.
        - name: copy-kit
          image: {{ required "image is required" .Values.image | quote }}
          securityContext: {{ $security }}
          command:
            - sh
            - -euc
            - |
              install -d -m 700 /kit/current /kit/applied
              copy_file() { install -m 600 "$1" /kit/copy && sync /kit/copy && mv /kit/copy "$2"; }
              for path in /kit-secret/*; do
                current="/kit/current/${path##*/}" applied="/kit/applied/${path##*/}"
                if [ ! -e "$current" ] || { [ -e "$applied" ] && ! cmp -s "$path" "$applied"; }; then
                  copy_file "$path" "$current"
                fi
                copy_file "$path" "$applied"
              done
          volumeMounts:
            - {name: kit-secret, mountPath: /kit-secret}
            - {name: kit, mountPath: /kit}
      containers:
        {{- $ports := dict "client" .Values.metricsPort }}
        {{- if .Values.serving.secret }}{{ $_ := set $ports "serve" .Values.serving.port }}{{ end }}
        {{- range $command, $port := $ports }}
        {{- $scheme := eq $command "serve" | ternary "HTTPS" "HTTP" }}
        - name: {{ $command }}
          image: {{ quote $.Values.image }}
          securityContext: {{ $security }}
          {{- if eq $command "client" }}
          resources: {{ toJson $.Values.resources }}
          {{- end }}
          command: [fedspectra, {{ $command }}, /config/bank.toml, --log-format=json]
          {{- with $.Values.environmentSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }} }
          {{- end }}
          startupProbe:
            httpGet: {path: /healthz, port: {{ $port }}, scheme: {{ $scheme }} }
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: {{ $port }}, scheme: {{ $scheme }} }
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: {{ $port }}, scheme: {{ $scheme }} }
            timeoutSeconds: 10
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: kit, mountPath: /kit}
            - {name: data, mountPath: /data}
            - {name: temporary, mountPath: /tmp}
            {{- if $.Values.inputClaim }}
            - {name: input, mountPath: /input, readOnly: true}
            {{- end }}
            {{- if eq $command "serve" }}
            - {name: serving, mountPath: /serving}
            {{- end }}
        {{- end }}
      volumes:
        - name: kit-secret
          secret: {secretName: {{ required "kitSecret is required" .Values.kitSecret | quote }} }
        - name: config
          configMap: {name: {{ .Release.Name }} }
        - {name: temporary, emptyDir: {}}
        {{- with .Values.inputClaim }}
        - name: input
          persistentVolumeClaim: {claimName: {{ quote . }} }
        {{- end }}
        {{- with .Values.serving.secret }}
        - name: serving
          secret: {secretName: {{ quote . }} }
        {{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  bank.toml: |
    kit_directory = "/kit/current"
    state_directory = "/data/state"
    metrics_host = {{ quote .Values.listenHost }}
    metrics_port = {{ .Values.metricsPort }}
    {{- required "config is required" .Values.config | nindent 4 }}
    {{- if .Values.serving.secret }}
    [serving]
    listen = "{{ .Values.listenHost }}:{{ .Values.serving.port }}"
    token_file = "/serving/token"
    certificate_file = "/serving/tls.crt"
    key_file = "/serving/tls.key"
    {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  # `serve` keeps answering while the client is unready or restarts.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: metrics, port: {{ .Values.metricsPort }} }
    {{- if .Values.serving.secret }}
    - {name: https, port: {{ .Values.serving.port }} }
    {{- end }}
