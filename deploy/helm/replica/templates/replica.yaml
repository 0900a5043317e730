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
    {{- range $name, $size := dict "kit" "1Gi" "data" .Values.dataSize }}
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
        - name: coordinator
          image: {{ quote .Values.image }}
          securityContext: {{ $security }}
          resources: {{ toJson .Values.resources }}
          command:
            - fedspectra
            - coordinator
            - /kit/current
            - --data-directory=/data/replica
            - --listen={{ .Values.listenHost }}:{{ .Values.port }}
            - --etcd-listen={{ .Values.listenHost }}:{{ add1 .Values.port }}
            - --probe-listen={{ .Values.listenHost }}:{{ .Values.probePort }}
            - --log-format=json
          {{- with .Values.webhookSecret }}
          env:
            - name: FEDSPECTRA_WEBHOOK_URL
              valueFrom:
                secretKeyRef: {name: {{ quote . }}, key: url}
          {{- end }}
          startupProbe:
            httpGet: {path: /healthz, port: {{ .Values.probePort }} }
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: {{ .Values.probePort }} }
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: {{ .Values.probePort }} }
            timeoutSeconds: 10
          volumeMounts:
            - {name: kit, mountPath: /kit}
            - {name: data, mountPath: /data}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: kit-secret
          secret: {secretName: {{ required "kitSecret is required" .Values.kitSecret | quote }} }
        - {name: temporary, emptyDir: {}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: {{ .Chart.Name }} }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  # A replica becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: https, port: {{ .Values.port }} }
    - {name: etcd, port: {{ add1 .Values.port }} }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-banks
spec:
  type: {{ .Values.serviceType }}
  # `status` must reach an unready replica to name the cause.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: https, port: {{ .Values.port }} }
