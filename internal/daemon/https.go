package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/transport/https"
)

// newCertificateLoader loads a gateway's public certificate, and exports its expiry.
func (p *process) newCertificateLoader(certificateFile, keyFile string) (*https.CertificateLoader, error) {
	loader, err := https.NewCertificateLoader(certificateFile, keyFile, p.logger)
	if err != nil {
		return nil, err
	}
	return loader, p.registry.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_gateway_https_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the served HTTPS certificate expires.",
	}, func() float64 {
		certificate, _ := loader.GetCertificate(nil)
		return float64(certificate.Leaf.NotAfter.Unix())
	}))
}
